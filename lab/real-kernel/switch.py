"""One switch in place of the routers. On separate machines a packet then crosses one tunnel, and not up to four."""

import socket

import namespaces
from fabric import MTU, TCP, Fabric, port, tunnel, tunnel_mtu
from namespaces import shell


def flat_addresses(hosts):
    return {host: f"10.0.0.{number + 1}" for number, host in enumerate(hosts)}


def bridge(addresses):
    """On one machine."""
    shell("ip link add switch up type bridge")
    for host, address in addresses.items():
        namespaces.add(host)
        shell(f"ip link add name {host} up master switch mtu {MTU} type veth peer name eth0 mtu {MTU} netns {host}")
        shell(f"ip address add {address}/24 dev eth0\nip link set eth0 up", host)


class Switch(Fabric):
    """Racks then matter only to HDFS and to Foreflow, and a host's link limits only what it sends."""

    def __init__(self, conditions, master, workers, is_spread=False):
        super().__init__(conditions, master, workers)
        self.addresses = flat_addresses([master, *workers])
        self.keepers = {}

    def build_on_one_machine(self):
        bridge(self.addresses)

    def join(self, name, scratch):
        first, *others = (socket.gethostbyname(host) for host in self.addresses if host != name)
        namespaces.isolate(self.addresses, scratch)
        namespaces.add(name)
        tunnel(name, "eth0", 0, first, tunnel_mtu(first))
        # A packet for a host that it has not heard from goes to all of them.
        floods = [f"bridge fdb append 00:00:00:00:00:00 dev eth0 dst {other}" for other in others]
        route = f"ip route change 10.0.0.0/24 dev eth0 {TCP}"
        shell("\n".join([*floods, port("eth0", self.addresses[name]), route]), name)
        namespaces.enter(name)

    def own_ports(self, name):
        return [(name, "eth0")]
