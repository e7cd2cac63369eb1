#!/bin/bash
# node.sh NAME FIRST LOGS: makes this machine, which the others know as NAME, a node of the cluster whose control plane is on
# FIRST. It takes the machine over, and nothing undoes that.
set -euo pipefail
name=$1 first=$2 logs=$3
kit=$(dirname "$(realpath "$0")")
export PATH=$kit/bin:$PATH LD_LIBRARY_PATH=$kit/lib KUBECONFIG=$kit/kubeconfig
address_of() { getent ahostsv4 "$1" | awk '{ print $1; exit }'; }
own=$(address_of "$name") api=$(address_of "$first")
start() { setsid "$@" > "$logs/$1.log" 2>&1 < /dev/null & }
cd "$kit"

cat > kubeconfig <<END
{apiVersion: v1, kind: Config, current-context: lab, contexts: [{name: lab, context: {cluster: lab, user: lab}}],
 clusters: [{name: lab, cluster: {server: "https://$api:6443", certificate-authority: $kit/ca.crt}}],
 users: [{name: lab, user: {token: "$(cat token)"}}]}
END
sed -i '1i ---' kubeconfig

if [ "$name" = "$first" ]; then
    openssl req -x509 -newkey rsa:2048 -nodes -keyout api.key -out api.crt -subj /CN=api -CA ca.crt -CAkey ca.key \
        -addext "subjectAltName=IP:$api" -addext basicConstraints=CA:false 2> /dev/null
    echo "$(cat token),admin,admin,system:masters" > tokens.csv
    start etcd --data-dir etcd
    # Spark's watches would use WatchList, which needs a newer etcd.
    start kube-apiserver --etcd-servers http://127.0.0.1:2379 --advertise-address "$api" --service-cluster-ip-range 10.96.0.0/24 \
        --tls-cert-file api.crt --tls-private-key-file api.key --token-auth-file tokens.csv --authorization-mode RBAC \
        --kubelet-client-certificate api.crt --kubelet-client-key api.key --kubelet-preferred-address-types InternalIP \
        --feature-gates WatchList=false \
        --service-account-issuer lab --service-account-key-file api.key --service-account-signing-key-file api.key
    timeout 60 sh -c 'until kubectl get --raw /readyz; do sleep 1; done' 2> /dev/null
    start kube-controller-manager --kubeconfig kubeconfig --root-ca-file ca.crt --leader-elect=false
    start kube-scheduler --kubeconfig kubeconfig --leader-elect=false
    printf '.:53 {\nbind %s\nkubernetes cluster.local {\nkubeconfig %s lab\n}\n}\n' "$api" "$KUBECONFIG" > Corefile
    start coredns
fi

install -d -m 777 /var/lib/shuffles
mkdir cni
cat > cni/pods.conflist <<END
{"cniVersion": "0.4.0", "name": "pods", "plugins": [{"type": "bridge", "isDefaultGateway": true,
 "ipam": {"type": "host-local", "subnet": "10.244.${own##*.}.0/24"}}]}
END
cat > containerd.toml <<END
version = 2
root = "$kit/containerd"
state = "$kit/containerd-state"
[plugins."io.containerd.grpc.v1.cri"]
sandbox_image = "localhost/base:latest"
restrict_oom_score_adj = true
cni = {bin_dir = "$kit/bin", conf_dir = "$kit/cni"}
END
start containerd --config containerd.toml

echo '{"default": [{"type": "insecureAcceptAnything"}]}' > policy.json
# image NAME ARGUMENT...
image() {
    local builder=(env TMPDIR="$kit" buildah --root "$kit/buildah" --runroot "$kit/buildah/run" --storage-driver vfs)
    "${builder[@]}" build --signature-policy policy.json --quiet --pull-never --isolation chroot --tag "localhost/$1" "${@:2}"
    "${builder[@]}" push --signature-policy policy.json --quiet "localhost/$1" "docker-archive:$1.tar:localhost/$1:latest"
    ctr --namespace k8s.io images import "$1.tar"
    ctr --namespace k8s.io images tag "localhost/$1:latest" "localhost/$1:lab"
    rm "$1.tar"
}
image base base
image foreflow --build-arg BASE=localhost/base --file deploy/Dockerfile archive
image spark --target spark spark
image spark-with-hook spark
rm -r buildah

cat > kubelet.yaml <<END
apiVersion: kubelet.config.k8s.io/v1beta1
kind: KubeletConfiguration
authentication: {x509: {clientCAFile: $kit/ca.crt}, webhook: {enabled: false}}
authorization: {mode: AlwaysAllow}
clusterDNS: [$api]
clusterDomain: cluster.local
resolvConf: ""
failSwapOn: false
# So that every executor's log is rotated during its job.
containerLogMaxSize: 64Ki
# The default for memory. The default for a disk is a share, and the disk may be large and mostly taken.
evictionHard: {memory.available: 100Mi, nodefs.available: 2Gi}
# Nothing could pull an image again.
imageGCHighThresholdPercent: 100
END
start kubelet --config kubelet.yaml --kubeconfig kubeconfig --hostname-override "$name" --node-ip "$own"
kubectl wait --for=create "node/$name" --timeout=60s
kubectl wait --for=condition=Ready "node/$name" --timeout=60s

# Both places for shuffles get the timing of a spinning disk.
for directory in /var/lib/kubelet/pods /var/lib/shuffles; do
    disk=/var/lib/spindles/${directory##*/}
    spindle/device.sh up "$disk" 8G
    chmod --reference "$directory" "$disk/mnt"
    rmdir "$disk/mnt/lost+found"
    mount --bind "$disk/mnt" "$directory"
done
