-- What protocol 10 adds to schema.sql. The first release's books gain it with version 3.

-- One row for each trade of a net. The net itself is in `transactions`, with every trade's postings.
CREATE TABLE trades (
  position  BIGINT NOT NULL, -- its net's
  trade     BIGINT NOT NULL, -- its place in that net, from 0
  period    BIGINT NOT NULL,
  reference TEXT,
  outcome   TEXT   NOT NULL, -- 'ok', or the failure's name
  PRIMARY KEY (position, trade)
) /* WITHOUT ROWID */;
CREATE INDEX trades_by_reference ON trades (period, reference) WHERE reference IS NOT NULL;

-- The trade that made an entry. It is NULL outside a net, and for a draw that covered a net position.
ALTER TABLE entries ADD COLUMN trade BIGINT;

-- What the genesis and the council have said that each asset is. Its latest row holds.
CREATE TABLE asset_kinds (
  asset  BIGINT NOT NULL,
  height BIGINT NOT NULL,
  kind   TEXT,            -- 'currency', 'security', or NULL if the council has unsaid it
  PRIMARY KEY (asset, height)
) /* WITHOUT ROWID */;
