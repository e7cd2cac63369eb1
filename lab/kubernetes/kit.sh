#!/bin/bash
# kit.sh DIR: builds Foreflow, and gathers in the new directory DIR everything that a node needs. README.md lists the
# programs that must be on PATH. It runs none of them.
set -euo pipefail
here=$(dirname "$(realpath "$0")") kit=$(realpath -m "${1:?usage: kit.sh DIR}")
root=$(realpath "$here/../..")

maven() { (cd "$root" && ./mvnw --batch-mode --quiet -Dquick "$@"); }
libraries() { ldd "$@" | grep -oE '\s/\S+' | sort -u; }

rm -f "$root"/dist/target/foreflow-*.tar.gz
maven --threads 4 -Dmaven.test.skip package
mkdir "$kit"
cd "$kit"
mkdir -p bin lib archive spindle base/bin base/etc
cp -r "$here"/{node.sh,race.py,spark} "$root/deploy" .
cp "$root"/dist/target/foreflow-*.tar.gz archive
cp "$root"/lab/spindle/{device.sh,spindle.c,Makefile} spindle
make --silent -C spindle

for program in etcd kube-{apiserver,controller-manager,scheduler} kubelet kubectl helm coredns \
    containerd containerd-shim-runc-v2 ctr runc buildah bridge host-local loopback; do
    cp "$(command -v "$program")" bin
done
libraries bin/buildah bin/runc | grep -vE '/(ld-linux|libc\.so)' | xargs cp -t lib

# No registry is needed, since the images start from Java, its libraries and BusyBox.
modules=$(echo java.se jdk.{crypto.ec,incubator.vector,jfr,management,net,security.auth,security.jgss,unsupported,zipfs})
jlink --add-modules "${modules// /,}" --no-header-files --no-man-pages --output base/opt/java
libraries base/opt/java/bin/java base/opt/java/lib/{server/libjvm,libzip}.so | grep -v "$kit" | xargs cp -L --parents -t base
# Native libraries in jars ask for these.
cp -rL --parents /lib/*/lib{dl,rt,pthread}.so.? /usr/lib/locale/C.utf8 base
cp "$(command -v busybox)" base/bin
for name in $(busybox --list | grep -vx busybox); do ln -s busybox "base/bin/$name"; done
mkdir -m 1777 base/tmp
printf 'root:x:0:0::/:/bin/sh\nspark:x:185:185::/tmp:/bin/sh\n' > base/etc/passwd
printf 'FROM scratch\nCOPY . /\nENV JAVA_HOME=/opt/java PATH=/bin\nCMD ["sleep", "inf"]\n' > base/Dockerfile

maven --file "$here/spark/pom.xml" dependency:copy-dependencies -DoutputDirectory="$kit/spark/jars" -DexcludeArtifactIds=rocksdbjni \
    -Dspark.version="$(sed -n 's|.*<spark.version>\(.*\)</.*|\1|p' "$root/pom.xml")"
cp "$root/lab/workloads/spark/target/foreflow-spark.jar" spark/jars

openssl req -x509 -newkey rsa:2048 -nodes -keyout ca.key -out ca.crt -subj /CN=lab 2> /dev/null
openssl rand -hex 24 > token
