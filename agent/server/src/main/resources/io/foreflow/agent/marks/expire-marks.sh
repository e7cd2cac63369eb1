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

# Linux itself marks a connection that the agent steers around a weak uplink, unless its socket has a DSCP of its own.
# Such a datagram has the milliseconds, the mark, the connection's two ports and its peer's address. A time of 0 ends the mark.
# These rules are loaded second, so an nftables that is too old for them still has those above.
detours() {
    ip=$1 port=$2 address_offset=$3 address_bits=$4
    # Raw bytes, since nftables will not put a datagram's into a set of addresses and ports. No rule names the protocol before
    # them, or `nft list ruleset` would print them as an address, and could not load its own listing.
    connection="@th,0,32 . @nh,$address_offset,$address_bits" named="@th,96,32 . @th,128,$address_bits"
    for set in "$ip" $(for mark in $marks; do echo "${ip}_$mark"; done); do
        echo "set detours_$set { typeof $connection; flags dynamic, timeout; size 65535; }"
    done
    cat <<CHAINS
    chain end_$ip {
$(for mark in $marks; do
    echo "delete @detours_${ip}_$mark { $named }"
done)
        delete @detours_$ip { $named }
        drop
    }
    chain renew_$ip {
        @th,64,16 0 goto end_$ip
$(for mark in $marks; do
    echo "@th,80,16 $mark update @detours_${ip}_$mark { $named timeout 1s }"
done)
$(for millis in $(seq 160 -10 10); do
    echo "@th,64,16 $millis update @detours_$ip { $named timeout ${millis}ms } drop"
done)
    }
    chain mark_$ip {
        $connection != @detours_$ip accept
$(for mark in $marks; do
    echo "$connection @detours_${ip}_$mark $ip dscp set $mark accept"
done)
    }
    chain detour_$ip {
        type filter hook output priority -299;
        ip daddr 127.70.70.70 udp dport $port meta skuid { 0, $agent } goto renew_$ip
        meta l4proto tcp $ip dscp 0 goto mark_$ip
    }
CHAINS
}
nft "$@" -f - <<RULES
table inet foreflow_marks {
$(detours ip 10 128 32)
$(detours ip6 11 192 128)
}
RULES
