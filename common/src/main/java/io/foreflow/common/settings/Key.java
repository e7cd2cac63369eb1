package io.foreflow.common.settings;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;

/** One declared key of a settings record. */
record Key(RecordComponent component, Setting setting) {
    /** Whether a file holds the type as a mapping of keys, and not as one scalar. */
    static boolean isSection(Class<?> type) {
        return type.isRecord()
                && Arrays.stream(type.getRecordComponents()).anyMatch(c -> c.isAnnotationPresent(Setting.class));
    }

    static List<Key> allOf(Class<?> section) {
        return Arrays.stream(section.getRecordComponents())
                .map(c -> new Key(c, Objects.requireNonNull(c.getAnnotation(Setting.class), c + " lacks @Setting")))
                .toList();
    }

    static Class<?> rawClass(Type type) {
        return (Class<?>) (type instanceof ParameterizedType generic ? generic.getRawType() : type);
    }

    /** What a {@code List} or an {@code Optional} holds, or a {@code Map}'s values. */
    static Type elementOf(Type container) {
        Type[] arguments = ((ParameterizedType) container).getActualTypeArguments();
        return arguments[arguments.length - 1];
    }

    String name() {
        return setting.key().isEmpty()
                ? component.getName().replaceAll("([A-Z])", "_$1").toLowerCase(Locale.ROOT)
                : setting.key();
    }

    Type type() {
        return component.getGenericType();
    }

    boolean isOptional() {
        return component.getType() == Optional.class;
    }
}
