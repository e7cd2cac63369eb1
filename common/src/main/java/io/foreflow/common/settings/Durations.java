package io.foreflow.common.settings;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Map;

/** Times as settings files and options write them: {@code 12ms}, {@code 1.5s}, {@code 2m}, {@code 8h}. */
public final class Durations {
    private static final String EXPECTED = "a time such as 10s (units: ms s m h)";
    private static final Map<String, Duration> UNITS = Map.of(
            "ms",
            Duration.ofMillis(1),
            "s",
            Duration.ofSeconds(1),
            "m",
            Duration.ofMinutes(1),
            "h",
            Duration.ofHours(1));

    private Durations() {}

    public static Duration parse(String text) {
        Quantity quantity = Quantity.parse(text, EXPECTED);
        Duration unit = UNITS.get(quantity.lowerUnit());
        if (unit == null) {
            throw Quantity.unlike(text, EXPECTED);
        }
        return Duration.ofNanos(quantity.times(unit.toNanos()));
    }

    public static String format(Duration duration) {
        return BigDecimal.valueOf(duration.toNanos(), 9).stripTrailingZeros().toPlainString() + "s";
    }
}
