package io.foreflow.lab.scenario;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The part of the cluster that an event names.
 *
 * @param rack the rack of a leaf, a link, a machine, an agent, a relay or a disk; otherwise 0
 * @param index the controller, the spine (of a link too), or the host within its rack; otherwise 0
 * @param disk the disk within its host; otherwise 0
 */
public record Target(Kind kind, int rack, int index, int disk) {
    /** Each kind's spelling, where R, I and D stand for the record's numbers. */
    public enum Kind {
        LEADER("leader"),
        FOLLOWER("follower"),
        CONTROLLERS("controllers"),
        CONTROLLER("controllerI"),
        SPINE("spineI"),
        LEAF("leafR"),
        MACHINE("rackR/hostI"),
        AGENT("rackR/hostI/agent"),
        RELAY("rackR/hostI/relay"),
        LINK("rackR/spineI"),
        DISK("rackR/hostI/diskD");

        private final String form;

        Kind(String form) {
            this.form = form;
        }

        public boolean isController() {
            return this == LEADER || this == FOLLOWER || this == CONTROLLERS || this == CONTROLLER;
        }

        private int number(Matcher matcher, String letter) {
            return form.contains(letter) ? Integer.parseInt(matcher.group(letter)) : 0;
        }
    }

    public static Target parse(String text) {
        for (Kind kind : Kind.values()) {
            Matcher matcher = Pattern.compile(kind.form.replaceAll("[RID]", "(?<$0>[0-9]{1,6})"))
                    .matcher(text.strip().toLowerCase(Locale.ROOT));
            if (matcher.matches()) {
                return new Target(
                        kind, kind.number(matcher, "R"), kind.number(matcher, "I"), kind.number(matcher, "D"));
            }
        }
        throw new IllegalArgumentException("'" + text + "' is not a target such as leader, follower, controllers, "
                + "controller0, spine2, leaf1, rack1/host3, rack1/host3/agent, rack1/host0/relay, "
                + "rack1/host3/disk0 or rack0/spine1");
    }

    /** The number in the whole cluster of a machine, or of the host of an agent or a disk. */
    public int host(Cluster cluster) {
        return cluster.host(rack, index);
    }

    @Override
    public String toString() {
        return kind.form
                .replace("R", Integer.toString(rack))
                .replace("I", Integer.toString(index))
                .replace("D", Integer.toString(disk));
    }
}
