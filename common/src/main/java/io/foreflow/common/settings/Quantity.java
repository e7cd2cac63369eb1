package io.foreflow.common.settings;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A number and the unit written after it. */
record Quantity(BigDecimal number, String unit) {
    private static final Pattern FORM = Pattern.compile("(\\d{1,19}(?:\\.\\d{0,19})?|\\.\\d{1,19})\\h*([A-Za-z/%]+)");

    static Quantity parse(String text, String expected) {
        Matcher matcher = FORM.matcher(text.strip());
        if (!matcher.matches()) {
            throw unlike(text, expected);
        }
        return new Quantity(new BigDecimal(matcher.group(1)), matcher.group(2));
    }

    static IllegalArgumentException unlike(String text, String expected) {
        return new IllegalArgumentException("'" + text + "' is not " + expected);
    }

    String lowerUnit() {
        return unit.toLowerCase(Locale.ROOT);
    }

    long times(long factor) {
        BigDecimal product = number.multiply(BigDecimal.valueOf(factor)).setScale(0, RoundingMode.HALF_UP);
        if (product.toBigInteger().bitLength() >= Long.SIZE) {
            throw new IllegalArgumentException(number + unit + " is too large");
        }
        return product.longValue();
    }
}
