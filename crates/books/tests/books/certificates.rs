//! The books take a PostgreSQL server's certificate if `psql` does, and only then.

use std::fs;
use std::net::TcpListener;
use std::process::Command;

use tidewater_books::Books;

use crate::databases::Server;

/// The recipes of PostgreSQL's manual. `sign NAME HOST ISSUER DAYS [EXTENSION]` makes NAME.crt.
const RECIPES: &str = r#"
set -e
new='openssl req -new -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256'
sign() {
    $new -subj /CN=$2 -keyout $1.key -out $1.csr
    echo "$5" > more
    openssl x509 -req -in $1.csr -CA $3.crt -CAkey $3.key -CAcreateserial -days $4 ${5:+-extfile more} -out $1.crt
    cat $3.crt >> $1.crt
}
$new -x509 -subj /CN=root -keyout root.key -out root.crt
$new -x509 -subj /CN=root -keyout namesake.key -out namesake.crt
$new -x509 -subj /CN=localhost -keyout own.key -out own.crt
sign middle middle root 9 basicConstraints=CA:TRUE
sign client books root 9
sign modern localhost root 9 subjectAltName=DNS:localhost
sign plain localhost root 9
sign deep localhost middle 9
sign elsewhere elsewhere root 9
sign renamed localhost root 9 subjectAltName=DNS:elsewhere
sign expired localhost root 0
sign for-clients localhost root 9 extendedKeyUsage=clientAuth
sign for-documents localhost root 9 keyUsage=nonRepudiation
sign for-browsers localhost root 9 nsCertType=client
sign orphan orphan namesake 9 basicConstraints=CA:TRUE
sign by-a-client localhost client 9
sign by-a-namesake localhost namesake 9
sign lapsed lapsed root 0 basicConstraints=CA:TRUE
sign pinned pinned root 9 basicConstraints=CA:FALSE
new=${new%256}521
sign bundled bundled root 9 basicConstraints=CA:TRUE
new=${new%521}256
for it in lapsed pinned bundled orphan; do sign by-$it localhost $it 9 subjectAltName=DNS:localhost; done
cat root.crt own.crt lapsed.crt pinned.crt bundled.crt > trusted.crt
openssl x509 -in orphan.crt >> trusted.crt
printf '[ca]\ndefault_ca=it\n[it]\ndatabase=index\ndefault_md=sha256\ndefault_crl_days=9\n' > ca.cnf
: > index
ca='openssl ca -config ca.cnf -cert root.crt -keyfile root.key'
$ca -gencrl -out none.crl
openssl ca -config ca.cnf -cert namesake.crt -keyfile namesake.key -gencrl -out forged.crl
printf '[part]\nissuingDistributionPoint=critical,onlyCA:TRUE\n' >> ca.cnf
$ca -gencrl -crlexts part -out part.crl
openssl ca -config ca.cnf -cert bundled.crt -keyfile bundled.key -gencrl -out bundled.crl
cat bundled.crl >> none.crl
$ca -revoke bundled.crt
$ca -revoke modern.crt
$ca -revoke plain.crt
mkdir lists
$ca -gencrl -out lists/both.crl
openssl rehash lists
cat lists/both.crl bundled.crl > all.crl
sleep 1
"#;

#[test]
#[ignore = "needs a PostgreSQL server and openssl installed; see CONTRIBUTING.md"]
fn postgresql_is_trusted_as_psql_trusts_it() {
    let server = Server::start();
    server.run("sh".as_ref(), ["-c", RECIPES]);
    let rule = "hostssl all all 127.0.0.0/8 trust clientcert=verify-full";
    fs::write(server.path().join("data/pg_hba.conf"), rule).unwrap();
    // The port stays claimed on this address, while the server comes and goes on another.
    let claim = TcpListener::bind("127.0.0.1:0").unwrap();
    let (port, folder) = (claim.local_addr().unwrap().port(), server.path().display());
    let [none, forged, both, part] =
        ["none", "forged", "all", "part"].map(|list| format!("sslcrl={folder}/{list}.crl"));
    let (hashed, old) = (format!("sslcrldir={folder}/lists"), "ssl_max_protocol_version=TLSv1.2");
    let (taken, refused): (&[&str], &[&str]) =
        (&["", &none, old], &[&both, &hashed, &forged, &part]);
    let (always, never): (&[&str], &[&str]) = (&[""], &[]);
    let cases = ["modern", "plain", "by-bundled"].map(|name| (name, taken, refused)).into_iter();
    let bad = [
        "elsewhere",
        "renamed",
        "expired",
        "for-clients",
        "for-documents",
        "for-browsers",
        "by-orphan",
        "by-a-client",
        "by-a-namesake",
        "by-lapsed",
        "by-pinned",
    ];
    let cases = cases.chain(["own", "deep"].map(|name| (name, always, never)));
    for (name, taken, refused) in cases.chain(bad.map(|name| (name, never, always))) {
        server.stop();
        server.resume(&format!(
            "-p {port} -c listen_addresses=127.0.0.2 -c ssl=on -c ssl_ca_file=../root.crt \
             -c fsync=off -c ssl_cert_file=../{name}.crt -c ssl_key_file=../{name}.key"
        ));
        for more in taken.iter().chain(refused) {
            let place = format!(
                "host=localhost hostaddr=127.0.0.2 port={port} user=books dbname=postgres \
                 sslmode=verify-full sslrootcert={folder}/trusted.crt \
                 sslcert={folder}/client.crt sslkey={folder}/client.key {more}"
            );
            let psql = Command::new("psql").args(["-Xc", "SELECT 1", &place]).output().unwrap();
            let ours = Books::open(&place.parse().unwrap()).err().unwrap();
            let connects = [psql.status.success(), ours.code() == "no_books"];
            assert_eq!(connects, [taken.contains(more); 2], "{name} {more}: {ours}, {psql:?}");
        }
    }
}
