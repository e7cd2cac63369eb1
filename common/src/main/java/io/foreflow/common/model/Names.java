package io.foreflow.common.model;

import java.nio.charset.StandardCharsets;
import java.util.UUID;

/** Makes the names that jobs choose safe to keep, to send and to log. */
public final class Names {
    private static final int LENGTH_MAX = 255;
    private static final int KEPT_OF_LONG = 200;

    private Names() {}

    /** With the mask in place of each control character, so that it cannot steer a terminal. */
    public static String masked(String text, char mask) {
        char[] letters = text.toCharArray();
        for (int i = 0; i < letters.length; i++) {
            letters[i] = Character.isISOControl(letters[i]) ? mask : letters[i];
        }
        return new String(letters);
    }

    /** Escapes control characters, and ends a long name with a digest of the whole. Doing it again changes nothing. */
    public static String printable(String name) {
        if (name.length() <= LENGTH_MAX && name.chars().noneMatch(Character::isISOControl)) {
            return name;
        }
        StringBuilder text = new StringBuilder();
        name.chars()
                .limit(LENGTH_MAX + 1)
                .forEach(c -> text.append(Character.isISOControl(c) ? "\\x%02x".formatted(c) : (char) c));
        return text.length() <= LENGTH_MAX
                ? text.toString()
                : text.substring(0, KEPT_OF_LONG) + "..."
                        + UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8));
    }
}
