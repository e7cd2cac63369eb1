#!/bin/bash
# The steps of docs/install.md and docs/operations.md on one machine, under the systemd that run.sh boots.
set -Eeuo pipefail
trap 'echo "FAILED at line $LINENO: $BASH_COMMAND"; journalctl --no-pager | grep -v "server is down" | tail -n 60' ERR
step() { echo "== $*"; }
show() { systemctl show --value -p "$2" "foreflow-$1"; }
soon() { for _ in $(seq 300); do if "$@"; then return; fi; sleep 0.1; done; false; }
get() {
    curl -sf --cacert certs/authority.pem --cert certs/operator0.pem --key certs/operator0.key \
        --connect-to foreflow::127.0.0.1: "https://foreflow:$1"
}
has() { [[ $(get "$1") == *"$2"* ]]; }
guided() { has 7612/metrics $'\nforeflow_lease_held 1'; }
is() { [ "$(show "$1" "$2")" = "$3" ]; }

step install
cd /mnt
tar xzf foreflow-*.tar.gz -C /opt && ln -s /opt/foreflow-*/ /opt/foreflow
ln -sf /opt/foreflow/foreflow /usr/local/bin/foreflow
useradd --system foreflow
useradd --system spark
mkdir -p /etc/foreflow /opt/spark/{conf,work,disk}
echo SPARK_LOCAL_DIRS=/opt/spark/disk > /opt/spark/conf/spark-env.sh
echo spark.shuffle.service.enabled true > /opt/spark/conf/spark-defaults.conf
cp /opt/foreflow/examples/{topology,agent,controller}.yaml /etc/foreflow
sed -i -E 's/ctl0.example.com(:[0-9]+).*]/localhost\1]/' /etc/foreflow/{agent,controller}.yaml
sed -i -e 's/192.0.2.10/127.0.0.1/' -e '/worker[1-3]/d' /etc/foreflow/topology.yaml
foreflow certs /etc/foreflow/topology.yaml --out certs
install -m 644 certs/{authority,controller0,agent0}.pem /etc/foreflow
install -m 600 -o foreflow certs/controller0.key /etc/foreflow
install -m 600 -o spark certs/agent0.key /etc/foreflow
cp /opt/foreflow/systemd/*.service /etc/systemd/system/
systemd-analyze verify --man=no /etc/systemd/system/foreflow-*.service
systemctl enable --now foreflow-controller
soon has 7602/metrics $'\nforeflow_controller_leader 1'
install -d -o spark /var/lib/foreflow-agent
step "doctor, which should miss only the shuffle service"
setpriv --reuid spark --regid spark --clear-groups foreflow doctor --config /etc/foreflow/agent.yaml > doctor || true
[[ $(grep -A1 ^FAIL doctor | grep -v ^OK) == 'FAIL  no server answers'*"correct 'server'" ]]
systemctl enable --now foreflow-agent
soon guided
ps -o user,pid,comm -C java
foreflow mode active --all --config /etc/foreflow/agent.yaml --certs certs

# From here on a new client comes every 20 ms, and none may be refused.
probe() { while sleep 0.02; do : 2>>refused </dev/tcp/127.0.0.1/7339 || date +%T.%N >> refused; done; }
: > refused
(trap - ERR; probe) &
prober=$!

for node in controller agent; do
    step "the $node is killed"
    systemctl kill --kill-whom=main --signal=KILL foreflow-$node
    soon is $node NRestarts 1
    soon guided
done
has 7612/api/status '"mode":"active"'

step "all of the agent's processes are killed at once, and then it is restarted"
systemctl kill --signal=KILL foreflow-agent
soon is agent NRestarts 2
soon guided
systemctl restart foreflow-agent
soon guided

step "a restart that leaves the agent running, as from a release whose supervisor holds no ports"
mkdir -p /run/systemd/system/foreflow-agent.service.d
printf '[Service]\nKillMode=process\n' > /run/systemd/system/foreflow-agent.service.d/upgrade.conf
systemctl daemon-reload && systemctl restart foreflow-agent
rm -r /run/systemd/system/foreflow-agent.service.d && systemctl daemon-reload
logged() { [[ $(journalctl --no-pager -o cat -u foreflow-agent) == *"$1"* ]]; }
soon logged 'ended: retired'
soon guided

step "an upgrade, under the same supervisor"
supervisor=$(show agent MainPID)
cp -a /opt/foreflow/ /opt/next
ln -sfn /opt/next /opt/foreflow
foreflow drain --config /etc/foreflow/agent.yaml --certs certs
is agent MainPID "$supervisor"
[[ $(readlink "/proc/$(pgrep -o -P "$supervisor")"/fd/*) == */opt/next/lib/* ]]
systemctl restart foreflow-controller
soon guided

kill $prober
step "no client was refused"
cat refused
[ ! -s refused ]

step "the agent moves to another address on the same port"
sed -i 's/0.0.0.0:7339/127.0.0.1:7339/' /etc/foreflow/agent.yaml
foreflow drain --config /etc/foreflow/agent.yaml --certs certs
is agent NFileDescriptorStore 1

for node in agent controller; do
    step "the $node stops cleanly, and is not restarted over a mistake in its settings"
    systemctl stop foreflow-$node
    is $node Result success
    [ -z "$(ss -Hltn sport = 7339)" ]
    # With them, an agent would run on.
    rm -f /var/lib/foreflow-agent/last-settings.yaml
    echo 'colour: red' >> /etc/foreflow/$node.yaml
    systemctl start foreflow-$node
    soon is $node ActiveState failed
    is $node ExecMainStatus 2
done
[ -z "$(pgrep java || true)" ]
journalctl --no-pager -o cat -u 'foreflow-*' | grep -v 'server is down' | cut -c 1-160
touch /mnt/out/passed
