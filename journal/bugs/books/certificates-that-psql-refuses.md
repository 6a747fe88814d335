# The books took certificates that `psql` refuses

**State:** mended
**Cost:** `sslrootcert` must include the root.

## How it showed

An independent test held `index` against `psql` on 66 certificates. Six were let in by `index` alone: a server whose `keyUsage` or `nsCertType` forbids serving, and a path that ends at no root.

## The cause

The web's rules read neither extension, and take any certificate as an anchor. An anchor that is not a root has no issuer, so no list could revoke it.

## The fix

Both extensions are checked, and a path must end at a root that signed itself. Four of the 66 are refused though `psql` takes them: a delta list with no base list, and a server with only a common name under an authority that constrains names. Each fails at once, and names the cause.

## The test

`postgresql_is_trusted_as_psql_trusts_it` has the three kinds, and fails without the fix.
