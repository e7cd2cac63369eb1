#!/bin/bash
# Boots a private systemd, and runs check.sh under it. Needs root, cgroup2 and `./mvnw package -DskipTests`.
# Its root is an overlay in memory, and it has its own processes and only a loopback network, so the machine is unchanged.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)

if [ $# = 0 ]; then
    scratch=$(mktemp -d)
    group=$(findmnt -nt cgroup2 -o TARGET | head -n 1)$(sed -n 's/^0:://p' /proc/self/cgroup)/foreflow-units-$$
    mkdir "$group"
    trap 'find "$group" -depth -type d -delete; rm -r "$scratch"' EXIT
    mkdir "$scratch"/{memory,out}
    # A runtime with none of the JDK's tools.
    jlink --add-modules java.se,jdk.crypto.ec,jdk.management,jdk.naming.dns,jdk.net,jdk.unsupported --output "$scratch/jre"
    (
        echo 0 > "$group/cgroup.procs"
        exec unshare --pid --fork --kill-child --mount --net --uts --ipc --cgroup "$0" "$scratch"
    ) > "$scratch/out/boot" 2>&1 || true
    cat "$scratch/out/log" || cat "$scratch/out/boot"
    [ -f "$scratch/out/passed" ]
    exit
fi

mount -t tmpfs memory "$1/memory"
cd "$1/memory"
mkdir upper work root
mount -t overlay -o lowerdir=/,upperdir=upper,workdir=work overlay root
cd root
mount -t proc proc proc
mount --bind -o ro proc/sys proc/sys
mount -t sysfs -o ro sysfs sys
mount -t cgroup2 cgroup2 sys/fs/cgroup
for directory in dev run tmp opt mnt usr/lib/jvm; do mount -t tmpfs -o mode=755 tmpfs $directory; done
chmod 1777 tmp
for device in null zero random urandom; do cp -a /dev/$device dev/; done
ln -s /proc/self/fd dev/fd
cp -r "$1/jre" usr/lib/jvm/
ln -sf /usr/lib/jvm/jre/bin/java usr/bin/java
mkdir mnt/out mnt/units
mount --bind "$1/out" mnt/out
cp "$here/check.sh" "$here"/../../dist/target/foreflow-*.tar.gz mnt/

# Nothing of the machine's own is started.
rm -rf etc/systemd/system/*
cp lib/systemd/system/systemd-journald.{service,socket} mnt/units/
for target in sysinit basic sockets multi-user network-online shutdown; do
    printf '[Unit]\nDefaultDependencies=no\n' > mnt/units/$target.target
done
cat > mnt/units/check.service <<END
[Unit]
Wants=systemd-journald.service
After=systemd-journald.service
SuccessAction=exit-force
FailureAction=exit-force
[Service]
Type=oneshot
ExecStart=/mnt/check.sh
StandardOutput=file:/mnt/out/log
END
pivot_root . media
umount -l /media
exec env -i container=other SYSTEMD_UNIT_PATH=/etc/systemd/system:/run/systemd/system:/mnt/units /lib/systemd/systemd --unit=check.service
