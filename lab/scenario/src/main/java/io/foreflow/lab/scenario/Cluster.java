package io.foreflow.lab.scenario;

import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.Rate;
import io.foreflow.common.settings.Setting;
import io.foreflow.common.settings.Size;
import java.time.Duration;
import java.util.Optional;

/** A scenario's hardware. Hosts are numbered rack by rack, and disks host by host. */
public record Cluster(
        @Setting(value = "Racks, each with one leaf switch.", byDefault = "60", min = 1, max = 4096)
        int racks,

        @Setting(value = "Machines in each rack.", byDefault = "40", min = 1, max = 4096)
        int hostsPerRack,

        @Setting(value = "Spine switches. Every leaf has one uplink to each.", byDefault = "4", min = 1, max = 64)
        int spines,

        @Setting(value = "The rate of each host's link.", byDefault = "10Gbit/s")
        Rate nic,

        @Setting(value = "A rack's host links over its uplinks, by rate.", byDefault = "3", max = 1000)
        double oversubscription,

        @Setting(value = "Path rules that one switch holds.", byDefault = "4000")
        int ruleCapacity,

        @Setting(value = "The age of link counters when the controller gets them.", byDefault = "1s")
        Duration statsDelay,

        @Setting(value = "Disks in each machine.", byDefault = "4", min = 1, max = 64)
        int disksPerHost,

        @Setting(value = "How every disk behaves.", byDefault = "{}")
        DiskModel disk,

        @Setting(value = "The most shuffle data that one agent may hold.", byDefault = "1GB")
        Size agentMemory,

        @Setting(value = "Maps that one host runs at once.", byDefault = "12", min = 1)
        int mapSlots,

        @Setting(value = "Reducers that one host runs at once.", byDefault = "8", min = 1)
        int reduceSlots,

        @Setting("For `simulate` only: whole hosts, in place of disks that serve only streams.")
        Optional<LinuxModel> linux) {

    private static final int HOSTS_MAX = 60_000;
    private static final double OVERSUBSCRIPTION_MIN = 0.01;

    public Cluster {
        if (racks * hostsPerRack > HOSTS_MAX) {
            throw new IllegalArgumentException(
                    "racks times hosts_per_rack is " + racks * hostsPerRack + "; the limit is " + HOSTS_MAX + " hosts");
        }
        if (oversubscription < OVERSUBSCRIPTION_MIN) {
            throw new IllegalArgumentException("oversubscription must be at least " + OVERSUBSCRIPTION_MIN);
        }
    }

    public int hosts() {
        return racks * hostsPerRack;
    }

    public String nameOf(int host) {
        return "rack" + rackOf(host) + "/host" + host % hostsPerRack;
    }

    public int rackOf(int host) {
        return host / hostsPerRack;
    }

    public int host(int rack, int hostInRack) {
        return rack * hostsPerRack + hostInRack;
    }

    /** One direction of one link between a leaf and a spine. */
    public Rate uplink() {
        return rate((double) hostsPerRack * (double) nic.bytesPerSecond() / oversubscription / spines);
    }

    /** What the operator tells the product, with every rate divided by {@code scale}. */
    public Topology topology(int scale) {
        return Topology.uniform(
                racks,
                hostsPerRack,
                spines,
                rate((double) nic.bytesPerSecond() / scale),
                rate((double) uplink().bytesPerSecond() / scale),
                ruleCapacity);
    }

    static Rate rate(double bytesPerSecond) {
        return new Rate(Math.max(1, Math.round(bytesPerSecond)));
    }
}
