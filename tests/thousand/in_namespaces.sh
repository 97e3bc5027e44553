#!/bin/sh
# in_namespaces.sh HOSTS FOLDER ARGUMENT...: runs tools/on-machines with a network namespace and a
# /dev/shm for each machine. All of them end with this script. It needs root.
set -e
if [ -z "$IS_APART" ]; then
  unshare --net --mount true 2>/dev/null || exit 77
  IS_APART=1 exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"
fi
hosts=$1 folder=$2
shift 2
tool=$(dirname "$0")/../../tools/on-machines
hub=192.0.2.254
set -- "$@" --hub $hub --hosts "192.0.2.{1..$hosts}"
mount -t tmpfs ram /run
ip link set lo up
ip link add switch up type bridge
ip address add $hub/24 dev switch
for n in $(seq "$hosts"); do
  ip netns add "host$n"
  ip link add "port$n" up master switch type veth peer name wire netns "host$n"
  ip -n "host$n" address add "192.0.2.$n/24" dev wire
  ip -n "host$n" link set wire up
  ip -n "host$n" link set lo up
  ip netns exec "host$n" sh -c 'mount -t tmpfs ram /dev/shm && exec "$@"' sh \
    "$tool" "$@" --name "192.0.2.$n" --dir "$folder/host$n" &
done
"$tool" "$@" --name $hub --dir "$folder/hub" --out "$folder"
