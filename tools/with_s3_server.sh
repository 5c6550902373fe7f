#!/usr/bin/env bash
# Runs a command against a temporary S3-compatible server on loopback: SeaweedFS, whose `weed` must be on PATH.
#   tools/with_s3_server.sh cargo test --test integration archives
set -euo pipefail

directory=$(mktemp -d)
read -r -a ports < <(python3 -c '
import socket
sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(8)]
print(*(listener.getsockname()[1] for listener in sockets))')
export AWS_ACCESS_KEY_ID=orbital-test AWS_SECRET_ACCESS_KEY=orbital-test-secret AWS_REGION=us-east-1
export AWS_ENDPOINT="http://127.0.0.1:${ports[6]}" AWS_ALLOW_HTTP=true ORBITAL_TEST_S3_BUCKET=orbital

weed server -dir="$directory" -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB=256 -volume.max=64 \
  -master.port="${ports[0]}" -master.port.grpc="${ports[1]}" -volume.port="${ports[2]}" -volume.port.grpc="${ports[3]}" \
  -filer.port="${ports[4]}" -filer.port.grpc="${ports[5]}" -filer.localSocket="$directory/filer.sock" \
  -s3 -s3.port="${ports[6]}" -s3.port.grpc="${ports[7]}" -s3.port.iceberg=0 -s3.localSocket="$directory/s3.sock" \
  >"$directory/server.log" 2>&1 &
server_pid=$!
export ORBITAL_TEST_S3_PID=$server_pid ORBITAL_TEST_S3_DIRECTORY=$directory ORBITAL_TEST_S3_MASTER_PORT=${ports[0]}
trap 'kill -KILL "$server_pid"; wait "$server_pid" 2>/dev/null || true; rm -rf "$directory"' EXIT

curl --silent --show-error --fail --output /dev/null --retry 60 --retry-delay 1 --retry-all-errors --noproxy 127.0.0.1 \
  --aws-sigv4 "aws:amz:$AWS_REGION:s3" --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
  --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' --request PUT "$AWS_ENDPOINT/$ORBITAL_TEST_S3_BUCKET" 2>/dev/null ||
  { tail "$directory/server.log" >&2; exit 1; }
"$@"
