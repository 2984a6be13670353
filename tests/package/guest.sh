#!/bin/bash
# Runs at each boot of the test's machine. The packaged service is north's stripe 0. The run's five
# other machines and a site are plain processes beside it.
set -euo pipefail
trap 'echo "FAILED at line $LINENO"; journalctl -n 40 -u headwater -u "other-*" -u site -o cat; sleep 2' ERR
cd /root

eventually() {
  for _ in $(seq 180); do "$@" > /dev/null 2>&1 && return; sleep 1; done
  "$@"
}
field() { headwater status "$run" --region "$1" --json | grep -oE "\"$2\":[a-z0-9]+" | head -1 | cut -d: -f2 || true; }
is_past() { [ "$(field "$1" version)" -gt "$2" ]; }
votes() { [ "$(field north voting)" = true ]; }
advances() {
  eventually is_past north 0
  eventually is_past north $(($(field north version) + 3))
}
start_other() { systemd-run --quiet --collect --unit "other-$1-$2" headwater serve "$PWD/$run" --region "$1" --stripe "$2"; }
others=("north 1" "east 0" "east 1" "west 0" "west 1")

set_up() {
  headwater init "$run" --stripes 2 "$@" --region north=127.0.1.1,127.0.1.2 \
    --region east=127.0.2.1,127.0.2.2 --region west=127.0.3.1,127.0.3.2 > /dev/null
  sed -i 's/^\[hub\]/&\nbeat = 1/' "$run/cluster.toml"
  headwater issue "$run" --region north --site oslo

  install -m 644 "$run/cluster.toml" /etc/headwater/
  [ ! -f "$run/first-weights.safetensors" ] || install -m 644 "$run/first-weights.safetensors" /etc/headwater/
  install -m 600 -o headwater "$run/credentials/hub-north.pem" /etc/headwater/credentials/
  echo 'MACHINE="--region north --stripe 0"' >> /etc/default/headwater
  systemctl enable --now headwater
}

start_others() {
  for other in "${others[@]}"; do start_other "${other% *}" "${other#* }"; done
  systemd-run --quiet --collect --unit site headwater-site --hub 127.0.1.1:7401,127.0.1.2:7401 \
    --credentials "$PWD/$run/credentials/sites/north/oslo.pem" --name oslo --record /tmp/site.jsonl \
    --kind synthetic --values 20000 --step-ms 100
}

first_boot() {
  systemd-analyze verify --man=no headwater.service
  systemd-analyze security headwater.service | tail -1
  if systemctl is-enabled --quiet headwater; then false; fi
  cp /usr/share/headwater/60-headwater.conf /etc/sysctl.d/
  echo tcp_bbr > /etc/modules-load.d/headwater.conf
  systemctl restart systemd-modules-load systemd-sysctl
  set_up
  start_others
  headwater begin "$run"
  advances
  echo "ok: versions advance"

  systemctl reload headwater
  echo nonsense >> /etc/headwater/cluster.toml
  if systemctl reload headwater 2> /dev/null; then false; fi
  install -m 644 "$run/cluster.toml" /etc/headwater/
  headwater revoke "$run" --reader lost --elsewhere
  echo "ok: reload and revoke"

  # With west down, only its counter can let north vote.
  systemctl stop other-west-0 other-west-1
  systemctl restart headwater
  eventually votes
  advances
  echo "ok: a restart keeps the counter"

  start_other west 0
  start_other west 1
  eventually is_past west "$(field north version)"
  systemctl stop headwater
  rm -r /var/lib/headwater/data
  systemctl start headwater
  eventually votes
  advances
  echo "ok: an empty disk recovers"

  headwater drain "$run"
  field north version > version
  systemctl kill --signal KILL site
  systemctl reboot
}

second_boot() {
  start_other north 1
  start_other east 0
  start_other east 1
  sleep 15
  [ "$(field north voting)" = false ]
  echo "ok: a reboot empties the counter"
  systemctl stop 'other-*'
  start_others
  eventually headwater resume "$run"
  eventually is_past north "$(cat version)"
  if journalctl -u headwater | grep 'refuses BBR'; then false; fi
  echo "ok: the drained run goes on, with BBR"

  systemctl kill --signal KILL 'other-east-*' 'other-west-*'
  rm -r "$run"/data/{east,west}*
  sleep 5
  headwater export "$run" model.safetensors --region north
  systemctl kill --signal KILL site
  systemctl stop headwater 'other-*'
  headwater verify /var/lib/headwater/data "$run/data/north@1" --export from-disks.safetensors > /dev/null
  cmp model.safetensors from-disks.safetensors
  mv /var/lib/headwater/data /var/lib/headwater/old-data
  rm -r /run/headwater/*
  run=second
  set_up --from model.safetensors
  start_others
  headwater begin "$run"
  advances
  echo "ok: a new run starts from a lone survivor"

  systemctl kill --signal KILL site
  dpkg --purge headwater > /dev/null
  if systemctl is-active --quiet headwater; then false; fi
  [ -d /var/lib/headwater/data ]
  echo "ALL PASSED"
  sleep 1
  systemctl poweroff --force
}

run=first
set -E
if [ -d first ]; then second_boot; else first_boot; fi
