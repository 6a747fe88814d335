-- What version 4 adds to the other four files.

-- For each transaction or trade that failed, one row for each account that it names, and one more.
CREATE TABLE failed_trades (
  period   BIGINT NOT NULL,
  account  BIGINT NOT NULL, -- or -1 in that last row
  position BIGINT NOT NULL,
  trade    BIGINT NOT NULL, -- its place in its net, or -1 outside a net
  PRIMARY KEY (period, account, position, trade)
) /* WITHOUT ROWID */;

-- The accounts that each withheld transaction has moved, without which only a pass over a whole
-- period would find its entries. A row whose account is -1 is of a net whose trades' lines are
-- withheld, since its height does not show a cycle of only nets.
CREATE TABLE withheld_accounts (
  position BIGINT NOT NULL,
  trade    BIGINT NOT NULL, -- as above
  account  BIGINT NOT NULL,
  PRIMARY KEY (position, trade, account)
) /* WITHOUT ROWID */;
INSERT INTO withheld_accounts SELECT DISTINCT position, COALESCE(trade, -1), account FROM entries
  WHERE EXISTS (SELECT 1 FROM transactions WHERE nonce = 0 AND body = 'null')
    AND position IN (SELECT position FROM transactions WHERE nonce = 0 AND body = 'null');

/* POSTGRESQL
-- Whoever could read the transactions can read these too.
DO $$ DECLARE reader TEXT; BEGIN
  FOR reader IN
    SELECT CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END
    FROM pg_class, aclexplode(relacl)
    WHERE oid = 'transactions'::regclass AND privilege_type = 'SELECT'
  LOOP
    EXECUTE 'GRANT SELECT ON failed_trades, withheld_accounts TO ' || reader;
  END LOOP;
END $$;
POSTGRESQL */

UPDATE books SET version = 4;
