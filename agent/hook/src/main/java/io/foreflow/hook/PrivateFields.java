package io.foreflow.hook;

import java.lang.reflect.Field;

/** Servers show neither their limits, nor their streams, nor the files that they send. */
public final class PrivateFields {
    private PrivateFields() {}

    /** Each name is of a field of what the one before it holds. */
    public static Object read(Object owner, String... names) {
        Object value = owner;
        try {
            for (String name : names) {
                value = find(value.getClass(), name).get(value);
            }
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
        return value;
    }

    public static void write(Object owner, String name, long value) {
        try {
            find(owner.getClass(), name).setLong(owner, value);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    public static Field find(Class<?> type, String name) throws NoSuchFieldException {
        try {
            Field field = type.getDeclaredField(name);
            field.setAccessible(true);
            return field;
        } catch (NoSuchFieldException e) {
            if (type.getSuperclass() == null) {
                throw e;
            }
            return find(type.getSuperclass(), name);
        }
    }
}
