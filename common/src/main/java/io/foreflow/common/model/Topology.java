package io.foreflow.common.model;

import io.foreflow.common.settings.Rate;
import io.foreflow.common.settings.Setting;
import io.foreflow.common.settings.SettingsFile;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The operator's description of the cluster. Rates are nominal: the product measures what is really there. */
public record Topology(
        @Setting(value = "Spine switches. Every leaf has one uplink to each.", byDefault = "1", min = 1, max = 254)
        int spines,

        @Setting(value = "The rate of each host's link.", byDefault = "10Gbit/s")
        Rate nic,

        @Setting("The rate of one uplink from a leaf to a spine.")
        Rate uplink,

        @Setting(value = "Path rules that one switch holds.", byDefault = "4000")
        int ruleCapacity,

        @Setting(value = "The hosts, numbered from 0 in this order.", min = 1, max = 65535)
        List<Host> hosts,

        @Setting(
                value = "Which DSCP marks the switches have been set up to act on. Agents mark nothing else.",
                byDefault = "none")
        Marks marks) {

    /** See {@link CodePoints}. */
    public enum Marks {
        NONE,
        PATHS,
        PATHS_AND_CLASSES
    }

    public Topology(int spines, Rate nic, Rate uplink, int ruleCapacity, List<Host> hosts) {
        this(spines, nic, uplink, ruleCapacity, hosts, Marks.NONE);
    }

    /** The planner keeps about 40 bytes for each path between two racks, and 2 kB for each uplink. */
    private static final long PATHS_MAX = 8_000_000;

    private static final int UPLINKS_MAX = 65_536;

    private static final Logger LOG = LoggerFactory.getLogger(Topology.class);

    public Topology {
        if (marks != Marks.NONE && spines > CodePoints.COUNT) {
            throw new IllegalArgumentException("marks can name at most " + CodePoints.COUNT + " spines");
        }
        long racks = hosts.stream().mapToInt(Host::rack).distinct().count();
        int highest = hosts.stream().mapToInt(Host::rack).max().orElse(0);
        if (racks * racks * (spines + 1) > PATHS_MAX) {
            throw new IllegalArgumentException(
                    "a controller can plan for at most " + (int) Math.sqrt((double) PATHS_MAX / (spines + 1))
                            + " racks with " + spines + " spines, and there are " + racks);
        } else if ((highest + 1) * spines > UPLINKS_MAX) {
            throw new IllegalArgumentException("with " + spines + " spines, racks must be numbered below "
                    + UPLINKS_MAX / spines + ", and one is " + highest);
        }
        Set<String> names = new HashSet<>();
        for (Host host : hosts) {
            if (!host.retired() && !names.add(host.name().toLowerCase(Locale.ROOT))) {
                throw new IllegalArgumentException("two hosts are named '" + host.name() + "'");
            }
        }
    }

    /** One machine with an agent. */
    public record Host(
            @Setting("The name that the framework knows it by.")
            String name,

            @Setting("The IP address that its connections come from.")
            String address,

            @Setting(value = "Its rack, numbered from 0.", max = 4095)
            int rack,

            @Setting(
                    value =
                            "Whether it has left the cluster. It keeps its line, so that the others keep their numbers.",
                    byDefault = "false")
            boolean retired) {

        public Host(String name, String address, int rack) {
            this(name, address, rack, false);
        }

        /** Spells the address as a socket does, because agents know a client's host by comparing the two. */
        public Host {
            InetAddress parsed = NetUtil.createInetAddressFromIpAddressString(address);
            if (parsed == null) {
                throw new IllegalArgumentException(
                        "address: '" + address + "' is not an IP address such as 192.0.2.10");
            }
            address = parsed.getHostAddress();
        }
    }

    public static Topology read(Path file) {
        Topology topology = SettingsFile.read(file, Topology.class).value();
        topology.findSharedAddresses().forEach(shared -> LOG.warn("{}: {}", file, shared));
        topology.findStrayLoopbacks().forEach(stray -> LOG.warn("{}: {}", file, stray));
        return topology;
    }

    /** Equal racks of hosts named {@code h0, h1, ...}, each with a loopback address of its own. */
    public static Topology uniform(int racks, int hostsPerRack, int spines, Rate nic, Rate uplink, int ruleCapacity) {
        List<Host> hosts = IntStream.range(0, racks * hostsPerRack)
                .mapToObj(i -> new Host("h" + i, loopbackAddress(i), i / hostsPerRack))
                .toList();
        return new Topology(spines, nic, uplink, ruleCapacity, hosts);
    }

    private static String loopbackAddress(int host) {
        int subnet = 1 + host / 250;
        return "127." + subnet / 256 + "." + subnet % 256 + "." + (1 + host % 250);
    }

    public Topology withoutHosts() {
        return new Topology(spines, nic, uplink, ruleCapacity, List.of(), marks);
    }

    /** The numbers of the hosts that have not retired. */
    public IntStream serving() {
        return IntStream.range(0, hosts.size()).filter(host -> !hosts.get(host).retired());
    }

    /** Why a node that runs with this topology cannot simply go on with the next, if it cannot. */
    public Optional<String> findConflictWith(Topology next) {
        return findRenumberingIn(next)
                .or(() -> IntStream.range(0, hosts.size())
                        .filter(number -> next.rackOf(number) != rackOf(number))
                        .mapToObj(number -> hosts.get(number).name() + " is in another rack, which takes a restart")
                        .findFirst())
                .or(() -> next.spines == spines
                        ? Optional.empty()
                        : Optional.of("the spines differ, which takes a restart"));
    }

    /** The conflict that not even a restart resolves, if there is one. */
    Optional<String> findRenumberingIn(Topology next) {
        return IntStream.range(0, hosts.size())
                .filter(number -> number >= next.hosts.size()
                        || !next.hosts
                                .get(number)
                                .name()
                                .equals(hosts.get(number).name()))
                .mapToObj(number -> hosts.get(number).name() + " is no longer host " + number
                        + "; add hosts at the end, and mark those that leave 'retired: true'")
                .findFirst();
    }

    /** A sentence for each host whose connections would be taken for another's. */
    public List<String> findSharedAddresses() {
        Map<String, String> namesByAddress = new HashMap<>();
        List<String> shared = new ArrayList<>();
        for (Host host : hosts) {
            String other = host.retired() ? null : namesByAddress.putIfAbsent(host.address(), host.name());
            if (other != null) {
                shared.add(other + " and " + host.name() + " have one address, " + host.address()
                        + ", so their fetches cannot be told apart");
            }
        }
        return shared;
    }

    /** A sentence for each host at a loopback address, unless all are, as on one machine. */
    public List<String> findStrayLoopbacks() {
        List<Host> local = serving()
                .mapToObj(hosts::get)
                .filter(host -> isLoopback(host.address()))
                .toList();
        return local.size() == serving().count()
                ? List.of()
                : local.stream()
                        .map(host -> host.name() + " has the loopback address " + host.address()
                                + ", so every other host takes itself for it")
                        .toList();
    }

    public static boolean isLoopback(String address) {
        InetAddress parsed = NetUtil.createInetAddressFromIpAddressString(address);
        return parsed != null && parsed.isLoopbackAddress();
    }

    /** Takes a pass over the hosts, so keep the result. */
    public int countRacks() {
        return hosts.stream().mapToInt(Host::rack).max().orElse(-1) + 1;
    }

    /** The numbers that some host has, in order. Takes a pass over the hosts, so keep the result. */
    public int[] usedRacks() {
        return hosts.stream().mapToInt(Host::rack).distinct().sorted().toArray();
    }

    /** The racks that have a host which has not retired. Takes a pass over the hosts, so keep the result. */
    public BitSet servingRacks() {
        return serving().map(this::rackOf).collect(BitSet::new, BitSet::set, BitSet::or);
    }

    public int rackOf(int host) {
        return hosts.get(host).rack();
    }
}
