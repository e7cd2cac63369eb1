package io.foreflow.common.settings;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** A count of bytes, written as {@code 150MB} or {@code 4KiB}. */
public record Size(long bytes) {
    private static final String EXPECTED = "a size such as 150MB (units: B kB MB GB TB PB KiB MiB GiB TiB)";
    private static final List<String> DECIMAL_UNITS = List.of("B", "kB", "MB", "GB", "TB", "PB");
    private static final Map<String, Long> BYTES_BY_UNIT = Map.of(
            "b", 1L,
            "kb", 1_000L,
            "mb", 1_000_000L,
            "gb", 1_000_000_000L,
            "tb", 1_000_000_000_000L,
            "pb", 1_000_000_000_000_000L,
            "kib", 1L << 10,
            "mib", 1L << 20,
            "gib", 1L << 30,
            "tib", 1L << 40);

    public static Size parse(String text) {
        Quantity quantity = Quantity.parse(text, EXPECTED);
        return new Size(quantity.times(bytesPer(quantity.unit(), text, EXPECTED)));
    }

    static long bytesPer(String unit, String text, String expected) {
        Long bytes = BYTES_BY_UNIT.get(unit.toLowerCase(Locale.ROOT));
        if (bytes == null) {
            throw Quantity.unlike(text, expected);
        }
        if (unit.endsWith("b")) {
            throw new IllegalArgumentException(
                    "'" + text + "' could mean bits or bytes; write a capital B for bytes, or a rate such as 10Gbit/s");
        }
        return bytes;
    }

    /** Three significant digits, for people. */
    public String rounded() {
        BigDecimal value = new BigDecimal(bytes, new MathContext(3));
        int unit = Math.min((value.precision() - value.scale() - 1) / 3, DECIMAL_UNITS.size() - 1);
        return value.movePointLeft(3 * unit).stripTrailingZeros().toPlainString() + " " + DECIMAL_UNITS.get(unit);
    }

    /** Exact, and read back by {@link #parse}. */
    @Override
    public String toString() {
        long value = bytes;
        int unit = 0;
        for (; value != 0 && value % 1000 == 0 && unit < DECIMAL_UNITS.size() - 1; unit++) {
            value /= 1000;
        }
        return value + DECIMAL_UNITS.get(unit);
    }
}
