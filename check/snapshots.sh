#!/usr/bin/env bash
# A validator takes a snapshot or a clone of its data folder for a lost disk, and a remount for none.
# usage: unshare -m -n check/snapshots.sh PROGRAMS, as root and with loopback up.
set -euo pipefail
PATH=$(realpath "$1"):$PATH:/usr/sbin
work=$(mktemp -d)
trap 'kill $(jobs -p) 2> /dev/null || true; wait; cd /; umount -qR "$work"/*/disk || true; rm -rf "$work"' EXIT

# begin MKFS... mounts a new file system at `disk`, in a folder of its own.
begin() {
  cd "$(mktemp -d -p "$work")"
  mkdir disk
  truncate -s 320M image
  "$@" image > /dev/null
  mount -o loop image disk
}

# The validator's one peer never starts, so its phase shows only what its own folder remembers.
make_keys() {
  tidewater keygen validator disk/alder --address 127.0.0.1:7400 --api 127.0.0.1:7401
  tidewater keygen validator birch --address 127.0.0.1:7410 --api 127.0.0.1:7411
  tidewater keygen venue north
  printf 'venues = 1\nassets = ["USD"]\n' > ledger.toml
  tidewater genesis assemble --open --name trial --ledger ledger.toml {disk/alder,birch}/validator.toml north/venue.toml
} > /dev/null

set_up() {
  tidewater setup disk/alder --genesis genesis.toml --json \
    --chain-id "$(tidewater genesis confirm genesis.toml --json | jq -r .chain_id)" | jq -r .data
}

phase() {
  local config=disk/alder/config.toml
  grep -q ^operator_listen $config || echo "operator_listen = '127.0.0.1:7402'" >> $config
  tidewater node --config $config 2>> log &
  curl -sf --noproxy '*' --retry 20 --retry-delay 1 --retry-all-errors 127.0.0.1:7402/v1/status | jq -r .phase
  kill $!
  wait $!
}

# expect ANSWER COMMAND WHEN
expect() {
  local answer
  answer=$($2)
  [[ $answer == "$1" ]] || { echo "FAILED: $3, $2 gives $answer and not $1"; exit 1; }
  echo "ok: $3"
}

# remount [COMMAND...] runs the command on the image meanwhile. Its old device is then another's.
remount() {
  umount disk
  ${1:+"$@" image} > /dev/null
  mkdir -p other
  truncate -s 8M other.image
  mkfs.ext4 -qF other.image
  mount -o loop other.image other
  mount -o loop image disk
  umount other
}

restore_snapshot() {
  mv disk/alder "$(mktemp -u -p disk)"
  btrfs -q subvolume snapshot "disk/$1" disk/alder
}

begin mkfs.btrfs -qK
btrfs -q subvolume create disk/alder
make_keys
btrfs -q subvolume snapshot -r disk/alder disk/unused
expect never_signed set_up "a new key on Btrfs"
expect starting phase "its first start"
btrfs -q subvolume snapshot -r disk/alder disk/hourly
remount
expect starting phase "after a snapshot was taken, and a remount"
restore_snapshot hourly
expect forgotten phase "after that snapshot was restored"
restore_snapshot unused
expect empty set_up "after a snapshot from before the set-up was restored"

begin mkfs.btrfs -qK
btrfs -q subvolume create disk/template
btrfs -q subvolume snapshot disk/template disk/alder
make_keys
expect never_signed set_up "a new key in a snapshot"
expect starting phase "its first start"
remount
expect starting phase "after a remount"

# Linux gives a file system's identity from version 6.9.
if printf '6.9\n%s\n' "$(uname -r)" | sort -VC; then
  while IFS=: read -r mkfs renew; do
    begin $mkfs
    make_keys
    expect never_signed set_up "a new key after $mkfs"
    # Earlier releases ended the watermark before that identity.
    truncate -s 40 disk/alder/data/watermark
    expect starting phase "with an earlier release's watermark"
    remount
    expect starting phase "after a remount"
    remount $renew
    expect forgotten phase "after $renew"
  done <<< $'mkfs.ext4 -q -O metadata_csum_seed:tune2fs -U random\nmkfs.xfs -q:xfs_admin -U generate'
fi
