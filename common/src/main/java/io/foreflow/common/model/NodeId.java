package io.foreflow.common.model;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Who a process is, in certificates, sessions and histories: {@code agent7}, {@code leaf0}, {@code controller2}. */
public record NodeId(Role role, int index) {
    /** The one identity that commands and the lab's driver use. */
    public static final NodeId OPERATOR = new NodeId(Role.OPERATOR, 0);

    private static final Pattern NAME = Pattern.compile("(controller|agent|leaf|spine|operator)(\\d{1,6})");

    /** An agent's index is its host's number, and a leaf's is its rack's. */
    public enum Role {
        CONTROLLER,
        AGENT,
        LEAF,
        SPINE,
        /** Numbered as its host is. It has no certificate and no session. */
        RELAY,
        OPERATOR
    }

    public static Optional<NodeId> parse(String name) {
        Matcher matcher = NAME.matcher(name);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        Role role = Role.valueOf(matcher.group(1).toUpperCase(Locale.ROOT));
        return Optional.of(new NodeId(role, Integer.parseInt(matcher.group(2))));
    }

    @Override
    public String toString() {
        return role.name().toLowerCase(Locale.ROOT) + index;
    }
}
