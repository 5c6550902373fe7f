#!/usr/bin/env bash
# A timestamp authority of `openssl ts`, for tests. In its directory:
#   authority.sh create KEY_OPTION USAGE [CONFIG_LINE...]   writes ca.pem, and a certificate under an intermediate CA with any USAGE
#   authority.sh reply                                      answers the request on standard input
set -euo pipefail

if [ "$1" = reply ]; then
  cat >request.tsq
  exec openssl ts -reply -config authority.cnf -queryfile request.tsq
fi
curve=(-newkey ec -pkeyopt ec_paramgen_curve:P-256)
usage=()
[ -z "$3" ] || usage=(-addext "extendedKeyUsage=$3")
read -ra key_options <<<"$2"
openssl req -x509 -noenc -config /dev/null "${curve[@]}" -keyout ca.key -out ca.pem -subj /CN=Root \
  -addext basicConstraints=critical,CA:true
openssl req -x509 -noenc -config /dev/null "${curve[@]}" -keyout middle.key -out middle.pem -subj /CN=Intermediate \
  -CA ca.pem -CAkey ca.key -addext basicConstraints=critical,CA:true "${usage[@]}"
openssl req -x509 -noenc -config /dev/null -newkey "${key_options[@]}" -keyout authority.key -out authority.pem \
  -subj "/CN=Test authority" -CA middle.pem -CAkey middle.key -addext extendedKeyUsage=critical,timeStamping
echo 01 >serial
printf '%s\n' '[tsa]' default_tsa=test '[test]' serial=serial signer_cert=authority.pem signer_key=authority.key \
  certs=middle.pem default_policy=1.2.3.4 digests=sha256 signer_digest=sha256 "${@:4}" >authority.cnf
