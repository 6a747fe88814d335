-- What version 3 adds to the other three files.

-- The key of each table's last row, which shows whether a restore has left rows out.
ALTER TABLE books ADD COLUMN last_rows TEXT;

-- One row, which does not follow from the log: the last header's certificate, and the indexer's notes.
ALTER TABLE last_certified ADD COLUMN notes TEXT NOT NULL DEFAULT '{}';
INSERT INTO last_certified (certified) SELECT 'null' WHERE NOT EXISTS (SELECT 1 FROM last_certified);

/* POSTGRESQL
-- These two have no key, and logical replication must be able to name a row that is updated.
ALTER TABLE books REPLICA IDENTITY FULL;
ALTER TABLE last_certified REPLICA IDENTITY FULL;

-- Whoever could read the transactions can read the tables that the books have gained since.
DO $$ DECLARE reader TEXT; BEGIN
  FOR reader IN
    SELECT CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END
    FROM pg_class, aclexplode(relacl)
    WHERE oid = 'transactions'::regclass AND privilege_type = 'SELECT'
  LOOP
    EXECUTE 'GRANT SELECT ON trades, asset_kinds, hand_overs, recent_headers, given_up, last_certified TO ' || reader;
  END LOOP;
END $$;
POSTGRESQL */

UPDATE books SET version = 3;
