package io.foreflow.hook;

import java.util.Map;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.Remapper;

/**
 * Defines the hook's linked classes against one server's own classes and Netty. In a NodeManager, Spark's may be in a loader
 * of their own, with Netty under another name.
 */
final class LinkedLoader extends ClassLoader {
    private static final String NETTY = "io/netty/";
    private static final String BASE_CHANNEL = "io.netty.channel.AbstractChannel";

    private final Map<String, byte[]> linked;
    private final String nettyPrefix;

    LinkedLoader(ClassLoader servers, Map<String, byte[]> linked, Object channel) {
        super(servers);
        this.linked = linked;
        nettyPrefix = nettyPrefix(channel.getClass());
    }

    private static String nettyPrefix(Class<?> channel) {
        for (Class<?> type = channel; type != null; type = type.getSuperclass()) {
            String name = type.getName();
            if (name.endsWith(BASE_CHANNEL)) {
                return name.substring(0, name.length() - BASE_CHANNEL.length()).replace('.', '/');
            }
        }
        // Netty 3, which no server shades.
        return "";
    }

    /** The parent can see the hook's jar too, and would give the class as it was compiled. */
    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        byte[] compiled = linked.get(name);
        if (compiled == null) {
            return super.loadClass(name, resolve);
        }
        Class<?> loaded = findLoadedClass(name);
        if (loaded != null) {
            return loaded;
        }
        ClassWriter writer = new ClassWriter(0);
        Remapper shading = new Remapper(Opcodes.ASM9) {
            @Override
            public String map(String type) {
                return type.startsWith(NETTY) ? nettyPrefix + type : type;
            }
        };
        new ClassReader(compiled).accept(new ClassRemapper(writer, shading), 0);
        byte[] bytes = writer.toByteArray();
        return defineClass(name, bytes, 0, bytes.length);
    }
}
