package io.foreflow.controller.watch;

import static java.util.stream.Collectors.joining;

import io.foreflow.common.settings.Size;
import java.util.Collection;
import java.util.Locale;

/** Figures and lists as sentences have them. */
final class Words {
    private static final int LISTED_MAX = 6;

    private Words() {}

    static String bytes(long bytes) {
        return new Size(bytes).rounded();
    }

    static String seconds(double seconds) {
        return String.format(Locale.ROOT, seconds < 100 ? "%.1f s" : "%,.0f s", seconds);
    }

    static String percent(double share) {
        return Math.round(100 * share) + "%";
    }

    static String some(Collection<?> items) {
        String first = items.stream().limit(LISTED_MAX).map(String::valueOf).collect(joining(", "));
        return items.size() > LISTED_MAX ? first + " and " + (items.size() - LISTED_MAX) + " more" : first;
    }
}
