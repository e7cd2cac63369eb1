package io.foreflow.lab.shim;

import java.lang.instrument.ClassFileTransformer;
import java.security.ProtectionDomain;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Points Netty's calls of the kernel at {@link Shim}'s methods of the same names. Spark's service for YARN renames Netty's packages. */
final class NettyCalls implements ClassFileTransformer {
    private static final List<String> CALLERS =
            List.of("io/netty/channel/DefaultFileRegion", "io/netty/channel/socket/nio/NioServerSocketChannel");
    private static final List<String> CALLS = List.of(
            "java/nio/channels/FileChannel.transferTo",
            "java/nio/channels/FileChannel.close",
            "java/nio/channels/ServerSocketChannel.bind",
            "io/netty/util/internal/SocketUtils.accept");

    @Override
    public byte @Nullable [] transform(
            ClassLoader loader, @Nullable String name, Class<?> earlier, ProtectionDomain domain, byte[] bytes) {
        if (name == null || !endsWithAny(name, CALLERS)) {
            return null;
        }
        ClassWriter writer = new ClassWriter(0);
        ClassVisitor visitor = new ClassVisitor(Opcodes.ASM9, writer) {
            @Override
            public MethodVisitor visitMethod(int access, String method, String type, String generic, String[] thrown) {
                return new Redirection(super.visitMethod(access, method, type, generic, thrown));
            }
        };
        new ClassReader(bytes).accept(visitor, 0);
        return writer.toByteArray();
    }

    /** With no stream, since this also runs while the classes of streams are being loaded. */
    private static boolean endsWithAny(String name, List<String> endings) {
        for (String ending : endings) {
            if (name.endsWith(ending)) {
                return true;
            }
        }
        return false;
    }

    private static final class Redirection extends MethodVisitor {
        Redirection(MethodVisitor code) {
            super(Opcodes.ASM9, code);
        }

        @Override
        public void visitMethodInsn(int opcode, String owner, String name, String type, boolean isInterface) {
            if (endsWithAny(owner + "." + name, CALLS)) {
                String withReceiver = opcode == Opcodes.INVOKESTATIC ? type : "(L" + owner + ";" + type.substring(1);
                super.visitMethodInsn(
                        Opcodes.INVOKESTATIC, Type.getInternalName(Shim.class), name, withReceiver, false);
            } else {
                super.visitMethodInsn(opcode, owner, name, type, isInterface);
            }
        }
    }
}
