package io.foreflow.common.settings;

import java.lang.reflect.InvocationTargetException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;

/**
 * Reads and writes the values that take one word. A type that is not listed here joins in by having a public static
 * {@code parse(String)}, which throws {@link IllegalArgumentException}, and a matching {@code toString}.
 */
public final class Scalars {
    private Scalars() {}

    /** Throws {@link IllegalArgumentException} with a message for the user. */
    public static Object parse(Class<?> type, String text) {
        if (type == String.class) {
            return text;
        } else if (type == int.class || type == Integer.class) {
            return (int) whole(text, Integer.MAX_VALUE);
        } else if (type == long.class || type == Long.class) {
            return whole(text, Long.MAX_VALUE);
        } else if (type == double.class || type == Double.class) {
            return decimal(text);
        } else if (type == boolean.class || type == Boolean.class) {
            return choice(new Boolean[] {true, false}, text);
        } else if (type == Duration.class) {
            return Durations.parse(text);
        } else if (type.isEnum()) {
            return choice(type.getEnumConstants(), text);
        }
        try {
            return type.getMethod("parse", String.class).invoke(null, text);
        } catch (InvocationTargetException e) {
            throw new IllegalArgumentException(e.getTargetException().getMessage(), e);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(type + " cannot be a setting", e);
        }
    }

    /** An enum constant is written in lower case with hyphens: {@code local-adaptive}. */
    public static String format(Object value) {
        if (value instanceof Enum<?> constant) {
            return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
        return value instanceof Duration duration ? Durations.format(duration) : value.toString();
    }

    private static Object choice(Object[] options, String text) {
        return Arrays.stream(options)
                .filter(option -> format(option).equalsIgnoreCase(text.strip()))
                .findFirst()
                .orElseThrow(() -> Quantity.unlike(
                        text,
                        "one of " + Arrays.stream(options).map(Scalars::format).toList()));
    }

    private static long whole(String text, long limit) {
        long value;
        try {
            value = Long.parseLong(text.strip());
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException("'" + text + "' is not a whole number written in plain digits", e);
        }
        if (value > limit || value < -limit) {
            throw new IllegalArgumentException(text + " is too large");
        }
        return value;
    }

    private static double decimal(String text) {
        double value;
        try {
            value = new BigDecimal(text.strip()).doubleValue();
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException("'" + text + "' is not a number such as 0.5", e);
        }
        if (Double.isInfinite(value)) {
            throw new IllegalArgumentException(text + " is too large");
        }
        return value;
    }
}
