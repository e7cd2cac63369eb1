#!/bin/sh
# Has Linux clear a shuffle server's marks unless Foreflow's agent keeps renewing them. Run it as root, after each boot:
#
#     expire-marks AGENT_USER [--check]
#
# It changes no packet until the agent steers. `nft delete table inet foreflow_marks` undoes it.
set -eu
PATH=$PATH:/usr/sbin:/sbin
agent=$(id -u -- "${1:?name the user that the agent runs as}")
shift
marks="1 7 9 15 17 23 25 31 33 39 6 14 22 30 38 41 47 49 55 57"

# A renewal is a datagram that begins with the server's port, a number of milliseconds and the mark, in 16 bits each.
# Only marks that a server has been given are cleared, since the site may use the others.
# A dead server's sockets have no user, so the renewals of its successor do not cover them.
# Dropping a renewal tells the sender that it has worked. The sets outlive this script, since sockets outlive an agent.
nft "$@" -f - <<RULES
table inet foreflow_marks {
    set servers { type inet_service; flags dynamic, timeout; size 65535; }
    set renewed { type inet_service; flags dynamic, timeout; size 65535; }
$(for mark in $marks; do
    echo "set given_$mark { type inet_service; flags dynamic, timeout; size 65535; }"
done)
    chain renew { }
    chain expire { }
    chain output { type filter hook output priority -300; }
}
flush table inet foreflow_marks
table inet foreflow_marks {
    chain renew {
$(for mark in $marks; do
    echo "@th,96,16 $mark update @given_$mark { @th,64,16 timeout 1d }"
done)
$(for millis in $(seq 160 -10 10); do
    echo "@th,80,16 $millis update @servers { @th,64,16 timeout 1d } update @renewed { @th,64,16 timeout ${millis}ms } drop"
done)
        @th,80,16 0 delete @renewed { @th,64,16 } drop
    }
    chain expire {
$(for ip in ip ip6; do for mark in $marks; do
    echo "$ip dscp $mark tcp sport @given_$mark $ip dscp set 0"
done; done)
    }
    chain output {
        ip daddr 127.70.70.70 udp dport 9 meta skuid { 0, $agent } jump renew
        tcp sport @renewed meta skuid >= 0 accept
$(for ip in ip ip6; do
    echo "tcp sport @servers $ip dscp != 0 jump expire"
done)
    }
}
RULES
