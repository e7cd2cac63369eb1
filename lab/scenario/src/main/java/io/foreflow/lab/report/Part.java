package io.foreflow.lab.report;

import io.foreflow.lab.scenario.Cluster;
import io.foreflow.lab.scenario.Target;
import java.util.Comparator;
import java.util.Optional;

/**
 * One disk, or one direction of a link.
 *
 * @param owner an uplink's rack, and otherwise the host's number in the whole cluster
 * @param index an uplink's spine, or a disk's number in its host
 * @param inward whether a link leads to its owner
 */
public record Part(Kind kind, int owner, int index, boolean inward) {
    /** For parts of one kind. */
    static final Comparator<Part> BY_PLACE =
            Comparator.comparingInt(Part::owner).thenComparingInt(Part::index).thenComparing(Part::inward);

    /** Each has a heat map. */
    public enum Kind {
        UPLINK,
        HOST_LINK,
        DISK
    }

    public static Part uplink(int rack, int spine, boolean inward) {
        return new Part(Kind.UPLINK, rack, spine, inward);
    }

    public static Part hostLink(int host, boolean inward) {
        return new Part(Kind.HOST_LINK, host, 0, inward);
    }

    public static Part disk(int host, int disk) {
        return new Part(Kind.DISK, host, disk, false);
    }

    /** What an event calls it. For a host's link, that is the machine. */
    Target target(Cluster cluster) {
        return kind == Kind.UPLINK
                ? new Target(Target.Kind.LINK, owner, index, 0)
                : new Target(
                        kind == Kind.DISK ? Target.Kind.DISK : Target.Kind.MACHINE,
                        cluster.rackOf(owner),
                        owner % cluster.hostsPerRack(),
                        index);
    }

    /** Without the cluster, a host has the name that the lab gives its agent. */
    String name(Optional<Cluster> cluster) {
        String place = cluster.map(known -> target(known).toString()).orElseGet(() -> switch (kind) {
            case UPLINK -> "rack" + owner + "/spine" + index;
            case HOST_LINK -> "h" + owner;
            case DISK -> "h" + owner + "/disk" + index;
        });
        return kind == Kind.DISK ? place : place + (inward ? " inbound" : " outbound");
    }
}
