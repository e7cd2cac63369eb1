package io.foreflow.hook;

import io.foreflow.hook.gate.Book;
import java.lang.instrument.Instrumentation;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/** Each patched class, with the hook's code that was linked for it at its first connection. */
final class Sites extends ClassValue<Sites.Site> {

    private final Map<String, byte[]> linked;
    private final Book book;
    private final Instrumentation jvm;

    Sites(Map<String, byte[]> linked, Book book, Instrumentation jvm) {

        this.linked = linked;
        this.book = book;
        this.jvm = jvm;
    }

    @Override
    protected Site computeValue(Class<?> patched) {
        Server server = Objects.requireNonNull(Server.BY_CLASS.get(Type.getInternalName(patched)));
        return new Site(server, patched.getClassLoader());
    }

    final class Site {
        private final Server server;
        private final ClassLoader loader;
        private @Nullable BiConsumer<Object, Object> installer;

        private Site(Server server, ClassLoader loader) {
            this.server = server;
            this.loader = loader;
        }

        void connected(Object owner, Object channel) {
            try {
                installer(channel).accept(owner, channel);
            } catch (Throwable e) {
                book.complain(server.framework, "a connection met " + e);
            }
        }

        private synchronized BiConsumer<Object, Object> installer(Object channel) {
            if (installer == null) {
                try {
                    installer = link(new LinkedLoader(loader, linked, channel));
                } catch (Throwable e) {
                    installer = (owner, unused) -> {};
                    book.standAside(
                            server.framework,
                            String.valueOf(e instanceof InvocationTargetException ? e.getCause() : e));
                }
            }
            return installer;
        }

        @SuppressWarnings("unchecked")
        private BiConsumer<Object, Object> link(ClassLoader into) throws ReflectiveOperationException {
            openSocketsTo(into);
            return (BiConsumer<Object, Object>) into.loadClass(server.installerName)
                    .getConstructor(Book.class)
                    .newInstance(book);
        }
    }

    /** Marks need {@code sun.nio.ch}. Only the hook's own loader gets it, as Netty behaves differently when it does. */
    private void openSocketsTo(ClassLoader loader) throws ReflectiveOperationException {
        Method moduleOf;
        try {
            moduleOf = Class.class.getMethod("getModule");
        } catch (NoSuchMethodException java8) {
            return;
        }
        Object own = ClassLoader.class.getMethod("getUnnamedModule").invoke(loader);
        Instrumentation.class
                .getMethod(
                        "redefineModule",
                        moduleOf.getReturnType(),
                        Set.class,
                        Map.class,
                        Map.class,
                        Set.class,
                        Map.class)
                .invoke(
                        jvm,
                        moduleOf.invoke(Object.class),
                        Collections.emptySet(),
                        Collections.emptyMap(),
                        Collections.singletonMap("sun.nio.ch", Collections.singleton(own)),
                        Collections.emptySet(),
                        Collections.emptyMap());
    }
}
