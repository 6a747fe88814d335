-- One row for each hand-over that the books have crossed.
CREATE TABLE hand_overs (
  epoch     BIGINT PRIMARY KEY, -- which it began
  base      BIGINT NOT NULL,    -- the last height of the epochs before
  hand_over TEXT   NOT NULL     -- as the API's JSON
);

-- The last headers' digests, which show whether a hand-over's base is of the books' own history.
CREATE TABLE recent_headers (
  height BIGINT PRIMARY KEY,
  header TEXT   NOT NULL
);

-- Empty, unless the books hold history that the chain has given up. They are then closed for good.
CREATE TABLE given_up (
  base BIGINT NOT NULL -- the height that the chain went on from
);
