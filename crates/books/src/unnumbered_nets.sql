-- Books gain this table when they first need it.

-- The nets whose trades have no `cycle_line`, since their height does not show a cycle of only nets.
CREATE TABLE unnumbered_nets (
  position BIGINT PRIMARY KEY
);

/* POSTGRESQL
-- Whoever can read the transactions can read this too.
DO $$ DECLARE reader TEXT; BEGIN
  FOR reader IN
    SELECT CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END
    FROM pg_class, aclexplode(relacl)
    WHERE oid = 'transactions'::regclass AND privilege_type = 'SELECT'
  LOOP
    EXECUTE 'GRANT SELECT ON unnumbered_nets TO ' || reader;
  END LOOP;
END $$;
POSTGRESQL */
