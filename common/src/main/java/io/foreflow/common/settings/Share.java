package io.foreflow.common.settings;

import java.math.BigDecimal;

/** A part of a whole, written as {@code 25%}. */
public record Share(double fraction) {
    private static final String EXPECTED = "a percentage from 0% to 100%";

    public static Share parse(String text) {
        Quantity quantity = Quantity.parse(text, EXPECTED);
        double fraction = quantity.number().movePointLeft(2).doubleValue();
        if (!quantity.unit().equals("%") || fraction > 1) {
            throw Quantity.unlike(text, EXPECTED);
        }
        return new Share(fraction);
    }

    @Override
    public String toString() {
        return BigDecimal.valueOf(fraction).movePointRight(2).toPlainString() + "%";
    }
}
