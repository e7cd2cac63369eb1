package io.foreflow.hook.hadoop;

import java.lang.reflect.Field;

/** A ShuffleHandler shows neither its limit on connections nor their count. */
public final class PrivateFields {
    private PrivateFields() {}

    /** Each name is of a field of what the one before it holds. */
    public static Object read(Object owner, String... names) {
        Object value = owner;
        try {
            for (String name : names) {
                Field field = find(value.getClass(), name);
                field.setAccessible(true);
                value = field.get(value);
            }
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
        return value;
    }

    private static Field find(Class<?> type, String name) throws NoSuchFieldException {
        try {
            return type.getDeclaredField(name);
        } catch (NoSuchFieldException e) {
            if (type.getSuperclass() == null) {
                throw e;
            }
            return find(type.getSuperclass(), name);
        }
    }
}
