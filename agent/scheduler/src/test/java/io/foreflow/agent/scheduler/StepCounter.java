package io.foreflow.agent.scheduler;

import io.foreflow.agent.scheduler.budget.Budget;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.HashSet;
import java.util.Set;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Loads a copy of the scheduler that counts each of its calls and each turn of its loops. So a walk is counted whether or
 * not it charges the {@link Budget}. Loops inside libraries show only by what they call back.
 */
public final class StepCounter extends ClassLoader {
    private static final String PACKAGE = StepCounter.class.getPackageName() + ".";
    private static final String TEST_CLASSES = StepCounter.class
            .getProtectionDomain()
            .getCodeSource()
            .getLocation()
            .toString();

    private static long steps;

    StepCounter() {
        super(StepCounter.class.getClassLoader());
    }

    public static void step() {
        steps++;
    }

    public static long steps() {
        return steps;
    }

    /** Test classes are copied too, unchanged, so that they see the copies and have a count of their own. */
    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        URL url = name.startsWith(PACKAGE) ? getResource(name.replace('.', '/') + ".class") : null;
        Class<?> loaded = url == null ? super.loadClass(name, resolve) : findLoadedClass(name);
        if (loaded != null || url == null) {
            return loaded;
        }
        try (InputStream in = url.openStream()) {
            byte[] code = url.toString().startsWith(TEST_CLASSES) ? in.readAllBytes() : counting(in.readAllBytes());
            return defineClass(name, code, 0, code.length, StepCounter.class.getProtectionDomain());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] counting(byte[] code) {
        ClassWriter writer = new ClassWriter(0);
        ClassVisitor visitor = new ClassVisitor(Opcodes.ASM9, writer) {
            @Override
            public MethodVisitor visitMethod(int access, String name, String type, String generic, String[] thrown) {
                return new CountingMethod(super.visitMethod(access, name, type, generic, thrown));
            }
        };
        new ClassReader(code).accept(visitor, 0);
        return writer.toByteArray();
    }

    private static final class CountingMethod extends MethodVisitor {
        private final Set<Label> passed = new HashSet<>();

        CountingMethod(MethodVisitor next) {
            super(Opcodes.ASM9, next);
        }

        @Override
        public void visitCode() {
            super.visitCode();
            count();
        }

        @Override
        public void visitLabel(Label label) {
            passed.add(label);
            super.visitLabel(label);
        }

        @Override
        public void visitJumpInsn(int opcode, Label target) {
            if (passed.contains(target)) {
                count();
            }
            super.visitJumpInsn(opcode, target);
        }

        private void count() {
            super.visitMethodInsn(Opcodes.INVOKESTATIC, Type.getInternalName(StepCounter.class), "step", "()V", false);
        }
    }
}
