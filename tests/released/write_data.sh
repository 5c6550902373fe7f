#!/usr/bin/env bash
# Writes the data of every node role with a released binary: write_data.sh BINARY OUTPUT.tar.gz
# The processes are killed with work in flight, so that queues, outboxes and write-ahead logs are not empty.
set -euo pipefail
binary=$(realpath "$1") output=$(realpath "$2")
directory=$(mktemp -d)
cd "$directory"
orbital() { "$binary" "$@"; }
trap 'jobs -pr | xargs -r kill; orbital cluster down >/dev/null 2>&1 || true; rm -rf "$directory"' EXIT

get_field() { python3 -c "import json, sys; value = json.load(sys.stdin); print($1)"; }
list_pids() { orbital cluster status --json | get_field "*[node['pid'] for node in value['nodes'] if node['name'].startswith('$1')]"; }
wait_for_stage() { until [ "$(orbital command status "$1" --json | get_field 'value["stage"]')" = "$2" ]; do sleep 0.2; done; }
issue_command() { orbital command issue --valid-for 100h --json "${@:2}" | get_field 'value["id"]' | tee "commands/$1"; }
get_gate_address() { head -1 gate.jsonl | get_field "value['ports']['$1'][0]['input']['udp'].replace(':', '/')"; }
approve_command() { orbital command approve --as operator-2 "$@"; }

for satellite in 1 2 3 4 5; do
  center=$((1001 + satellite % 2))
  printf 'a contact +0 +900000 %s 2000\n' "$center $satellite" "$satellite $center"
done >plan.ionrc
orbital cluster init --satellite-count 5 --center-count 2 --submitter-count 2 --plan plan.ionrc --speed 60 \
  --insecure-key-seed released
orbital cluster up
mkdir commands proofs expected backup

# Epoch 0: every kind of entry, and an operation with every action that leaves the fleet working.
orbital submit action "shift handover" --as submitter-2
orbital submit action "another center" --center 1002
orbital submit record --satellite 1 1810c000000001
orbital submit telemetry --satellite 1 plan.ionrc
orbital get 0 --proof proofs/ground-final.json
python3 -c 'import sys; sys.stdout.buffer.write(b"".join(b"\x08\x01" + (0xC000 + n).to_bytes(2) + b"\0\0\1" for n in range(600)))' >capture.bin
orbital submit telemetry --satellite 2 --capture capture.bin
# More than a span of records, so that the log has marks and a snapshot.
for _ in {1..20}; do orbital submit action "$(printf '%060000d' 0)"; done
wait_for_stage "$(issue_command routine --satellite 1 --apid 16 --data 01)" executed
approve_command "$(issue_command burn --satellite 2 --apid 0x100 --data 02)" --wait
cancelled=$(issue_command cancelled --satellite 3 --apid 0x100 --data 03 --execute-at +90h)
approve_command "$cancelled"
wait_for_stage "$cancelled" accepted
orbital command cancel "$cancelled" --wait
orbital get 0 --wait --proof proofs/root-final.json

for node in cluster/{validator-1001-?,satellite-1,gateway-1002}; do orbital key show "$node/secret.key" >"${node#*/}.pub"; done
for number in 1 2 3; do orbital key show "cluster/governance/governor-$number.key" >"governor-$number.pub"; done
orbital key generate analyst.key
printf '[[routine]]\napid = %s\noffset = 0\npattern_hex = "%s"\n' 16 '' 17 1101 >hazard.toml
get_field '*[f"{key} = {json.dumps(item)}\n" for key, item in value["registry"]["parameters"].items()]' <cluster/genesis.json >parameters.toml
grep -vw 5 plan.ionrc >next-plan.ionrc
draft_action() { orbital governance draft operation.json "$@" >/dev/null; }
draft_action set-principal 20 analyst.key.pub --name analyst --roles auditor,submitter
draft_action revoke-principal 6
draft_action set-satellite 1 satellite-1.pub
draft_action retire-satellite 5
draft_action set-gateway 1002 gateway-1002.pub
draft_action replace-validators 1001 validator-1001-?.pub
draft_action set-hazard-table hazard.toml
draft_action set-contact-plan next-plan.ionrc
draft_action set-governance-keys --threshold 2 governor-?.pub
draft_action set-parameters parameters.toml
sign_operation() {
  for number in 1 2; do
    orbital governance sign "$1" --key "cluster/governance/governor-$number.key" --genesis cluster/genesis.json >/dev/null
  done
}
sign_operation operation.json
orbital governance submit operation.json --wait

# Epoch 1, with satellite 4 in its second incarnation.
orbital submit action "first entry of epoch 1"
orbital cluster down
rm -r cluster/satellite-4/data/*
orbital cluster up
approve_command "$(issue_command second-burn --satellite 1 --apid 0x100 --data 04)" --wait
orbital get 0 --wait --proof proofs/root-final-after-handover.json
orbital governance draft unsubmitted-operation.json revoke-principal 20
sign_operation unsubmitted-operation.json

# Work in flight.
issue_command unapproved --satellite 2 --apid 0x100 --data 05
timed_load=$(issue_command timed-load --satellite 3 --image capture.bin --execute-at 40000)
approve_command "$timed_load"
wait_for_stage "$timed_load" accepted
late_cancelled=$(issue_command late-cancelled --satellite 1 --apid 0x100 --data 07 --execute-at 40000)
approve_command "$late_cancelled"
wait_for_stage "$late_cancelled" accepted
kill -STOP "$(list_pids satellite-1)"
orbital command cancel "$late_cancelled"
orbital store backup --config cluster/validator-1001-1/node.toml --to backup
echo 'version = 1
command = [{ satellite = 1, input.udp = "127.0.0.1:0" }]
telemetry = [{ satellite = 1, input.udp = "127.0.0.1:0" }]' >gate.toml
"$binary" mission-gate --config gate.toml --json >gate.jsonl &
gate_pid=$!
wait_for_stage "$(issue_command unlogged-outcome --satellite 2 --apid 16 --data 06 --execute-at +15m)" accepted
for log in 1001-0 1001-1 1002-0; do
  orbital log --center "${log%-*}" --epoch "${log#*-}" --from 0 --json >"expected/log-$log.jsonl"
done
read -ra validator_pids < <(list_pids validator)
read -ra node_pids < <(list_pids '')
kill -STOP "${validator_pids[@]}"
printf '\x10\x10\xc0\x00\x00\x00\x07' >"/dev/udp/$(get_gate_address command)"
printf '\x08\x01\xc0\x00\x00\x00\x08' >"/dev/udp/$(get_gate_address telemetry)"
until grep -q "$(cat commands/unlogged-outcome)" cluster/satellite-2/logs/executions.jsonl; do sleep 0.2; done
sleep 5
kill -KILL "$gate_pid" "${node_pids[@]}"
orbital cluster down

tar --create --gzip --file "$output" --sort=name --owner=0 --group=0 --exclude='*.log' --exclude='supervisor*' \
  cluster commands proofs expected backup unsubmitted-operation.json
