-- One row: which books these are, and how far they have got.
CREATE TABLE books (
  version     BIGINT NOT NULL, -- of this schema
  chain       TEXT   NOT NULL, -- the chain id
  venue       BIGINT,          -- whose accounts are kept, or NULL for everyone's
  period_rows BIGINT NOT NULL, -- a period ends at the height that gives it this many rows
  height      BIGINT NOT NULL, -- the last height that is entered, whole
  header      TEXT   NOT NULL, -- that height's digest
  period      BIGINT NOT NULL, -- the next height's period
  filled_rows BIGINT NOT NULL, -- and how many rows it has so far
  venues      BIGINT NOT NULL  -- how many the chain has; the first books of version 2 lack this
);

CREATE TABLE assets (
  asset    BIGINT PRIMARY KEY,
  name     TEXT   NOT NULL,
  decimals BIGINT NOT NULL
);

CREATE TABLE accounts (
  account BIGINT PRIMARY KEY,
  venue   BIGINT NOT NULL, -- its keeper
  asset   BIGINT NOT NULL,
  opened  BIGINT NOT NULL  -- the height, or 0 at genesis
);

-- In one venue's books, the assets of everyone else's accounts too. An account has the asset of
-- the last row at or below its number.
CREATE TABLE asset_runs (
  first_account BIGINT PRIMARY KEY,
  asset         BIGINT NOT NULL
);

CREATE TABLE periods (
  period       BIGINT PRIMARY KEY,
  first_height BIGINT NOT NULL
);

CREATE TABLE heights (
  height        BIGINT PRIMARY KEY,
  period        BIGINT NOT NULL,
  timestamp     BIGINT NOT NULL, -- milliseconds since 1970, UTC
  next_position BIGINT NOT NULL  -- one past its last transaction
);
CREATE INDEX heights_by_time ON heights (timestamp, height);

CREATE TABLE transactions (
  position  BIGINT PRIMARY KEY,
  period    BIGINT NOT NULL,
  height    BIGINT NOT NULL,
  timestamp BIGINT NOT NULL,
  venue     BIGINT NOT NULL, -- whose batch it was in
  nonce     BIGINT NOT NULL, -- from 2^63 up, less 2^64
  cosigners TEXT,            -- a JSON list of venues, if the batch had any
  reference TEXT,
  outcome   TEXT   NOT NULL, -- 'ok', or the failure's name
  body      TEXT   NOT NULL, -- the transaction, as the API's JSON, or 'null' if it and its nonce are withheld
  effects   TEXT             -- the outcome as the API's JSON, unless that is "ok"
);
CREATE INDEX transactions_by_reference ON transactions (period, reference)
  WHERE reference IS NOT NULL;

-- One row for each change to a balance.
CREATE TABLE entries (
  period   BIGINT NOT NULL,
  account  BIGINT NOT NULL,
  position BIGINT NOT NULL,
  line     BIGINT NOT NULL, -- its place among the transaction's movements, from 0
  amount   BIGINT NOT NULL, -- negative for a debit
  balance  BIGINT NOT NULL, -- the account's, after the whole transaction
  cause    TEXT   NOT NULL, -- 'posting', 'draw', 'sweep', 'listing', 'issue' or 'redeem'
  PRIMARY KEY (period, account, position, line)
) /* WITHOUT ROWID */;

-- Every balance but those of zero, at the start of period 0 and of some later ones.
CREATE TABLE brought_forward (
  period  BIGINT NOT NULL,
  account BIGINT NOT NULL,
  balance BIGINT NOT NULL,
  PRIMARY KEY (period, account)
) /* WITHOUT ROWID */;
