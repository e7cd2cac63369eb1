#!/bin/sh
# Has Linux clear a shuffle connection's mark unless Foreflow's agent keeps renewing it. Run it as root, after each boot:
#
#     expire-marks AGENT_USER
#
# It changes no packet until the agent steers. `nft delete table inet foreflow_marks` undoes it.
set -eu
PATH=$PATH:/usr/sbin:/sbin
agent=$(id -u -- "${1:?name the user that the agent runs as}")

# A renewal is a datagram that begins with the server's port, the client's port and a number of milliseconds, in 16 bits each.
# Dropping it tells the sender that it has worked. The sets outlive this script, since sockets outlive an agent.
nft -f - <<RULES
table inet foreflow_marks {
    set servers { type inet_service; flags dynamic, timeout; size 65535; }
    set clients { type inet_service; flags dynamic, timeout; size 65535; }
    chain renew { }
    chain output { type filter hook output priority -300; }
}
flush table inet foreflow_marks
table inet foreflow_marks {
    chain renew {
$(for millis in $(seq 160 -10 10); do
    echo "@th,96,16 $millis update @servers { @th,64,16 timeout 1d } update @clients { @th,80,16 timeout ${millis}ms } drop"
done)
        @th,96,16 0 delete @clients { @th,80,16 } drop
    }
    chain output {
        ip daddr 127.70.70.70 udp dport 9 meta skuid { 0, $agent } jump renew
$(for ip in ip ip6; do
    echo "tcp sport @servers tcp dport != @clients $ip dscp { 1, 7, 9, 15, 17, 23, 25, 31, 33, 39, 6, 14, 22, 30, 38, 41, 47, 49, 55, 57 } $ip dscp set 0"
done)
    }
}
RULES
