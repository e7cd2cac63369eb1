package io.foreflow.common.settings;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Declares one key of a settings file, on a record component. Its name in the file is the component's, in snake case. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Setting {
    /** What it means, for the generated reference. */
    String value();

    /** The default, as YAML. Without one the key is required, unless its type is {@code Optional}. */
    String byDefault() default "";

    /** The key's name, where the component cannot have it. */
    String key() default "";

    /** The least allowed number, list length or count of bytes. */
    long min() default 0;

    /** The greatest allowed number, list length or count of bytes. */
    long max() default Long.MAX_VALUE;
}
