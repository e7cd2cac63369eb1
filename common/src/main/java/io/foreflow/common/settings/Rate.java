package io.foreflow.common.settings;

import java.util.Map;

/** A positive rate, written as {@code 150MB/s} or {@code 10Gbit/s}. */
public record Rate(long bytesPerSecond) {
    private static final String EXPECTED = "a rate such as 150MB/s or 10Gbit/s";
    private static final Map<String, Long> BYTES_BY_BIT_UNIT =
            Map.of("kbit/s", 125L, "mbit/s", 125_000L, "gbit/s", 125_000_000L, "tbit/s", 125_000_000_000L);

    public Rate {
        if (bytesPerSecond <= 0) {
            throw new IllegalArgumentException("a rate must be at least 1B/s");
        }
    }

    public static Rate parse(String text) {
        Quantity quantity = Quantity.parse(text, EXPECTED);
        Long bitUnit = BYTES_BY_BIT_UNIT.get(quantity.lowerUnit());
        if (bitUnit != null) {
            return new Rate(quantity.times(bitUnit));
        }
        if (!quantity.lowerUnit().endsWith("/s")) {
            throw Quantity.unlike(text, EXPECTED);
        }
        String sizeUnit = quantity.unit().substring(0, quantity.unit().length() - "/s".length());
        return new Rate(quantity.times(Size.bytesPer(sizeUnit, text, EXPECTED)));
    }

    @Override
    public String toString() {
        return new Size(bytesPerSecond) + "/s";
    }
}
