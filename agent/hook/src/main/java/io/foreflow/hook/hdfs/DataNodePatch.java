package io.foreflow.hook.hdfs;

import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.LLOAD;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.FieldVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Type;

/**
 * Puts the calls of {@link DataNodeSites} into a DataNode. None adds a branch, so the methods' frames stay right. It throws
 * unless the class has all that the calls rely on, since the JVM would find that out only when a client reads.
 */
public final class DataNodePatch extends ClassVisitor {
    private static final String PACKAGE = "org/apache/hadoop/hdfs/server/datanode/";
    public static final String NODE = PACKAGE + "DataNode";
    private static final String CONNECTION = PACKAGE + "DataXceiver";
    private static final String SENDER = PACKAGE + "BlockSender";
    private static final String DATASET = PACKAGE + "fsdataset/impl/FsDatasetImpl";
    public static final String VOLUMES = PACKAGE + "fsdataset/impl/FsVolumeList";
    private static final String POLICY = PACKAGE + "fsdataset/VolumeChoosingPolicy";

    public static final List<String> CLASSES = Arrays.asList(NODE, CONNECTION, SENDER, DATASET, VOLUMES);

    private static final String TAKES_BLOCK = "(Lorg/apache/hadoop/hdfs/protocol/ExtendedBlock;";
    private static final String TAKES_READ =
            TAKES_BLOCK + "Lorg/apache/hadoop/security/token/Token;Ljava/lang/String;JJ";

    private final String owner;
    private final Set<String> fields = new HashSet<>();
    private boolean isMade;

    public DataNodePatch(String owner, ClassWriter writer) {
        super(ASM9, writer);
        this.owner = owner;
    }

    @Override
    public FieldVisitor visitField(int access, String name, String type, String generic, Object value) {
        if ((access & ACC_STATIC) == 0) {
            fields.add(name + type);
        }
        return super.visitField(access, name, type, generic, value);
    }

    @Override
    public MethodVisitor visitMethod(int access, String name, String type, String generic, String[] thrown) {
        MethodVisitor code = super.visitMethod(access, name, type, generic, thrown);
        String method = (access & ACC_STATIC) == 0 ? owner + "." + name + type : "";
        if (method.startsWith(CONNECTION + ".readBlock" + TAKES_READ)) {
            return new AroundSender(code);
        } else if (method.startsWith(SENDER + ".<init>(")) {
            return new AtChecksums(code);
        } else if (method.startsWith(SENDER + ".manageOsCache(")) {
            return new AtReadAhead(code);
        } else if (method.startsWith(DATASET + ".finalizeReplica(")) {
            return new AtFinish(code);
        } else if (method.startsWith(VOLUMES + ".chooseVolume(Ljava/util/List;JLjava/lang/String;)")) {
            return new AtChoice(code);
        }
        return method.startsWith(NODE + ".closeBlock" + TAKES_BLOCK) ? new AtClose(code) : code;
    }

    @Override
    public void visitEnd() {
        if (!isMade) {
            throw new IllegalStateException(owner + " is not as the hook knows it");
        }
        super.visitEnd();
    }

    private void pushField(MethodVisitor code, String name, String type) {
        if (!fields.contains(name + type)) {
            throw new IllegalStateException(owner + " has no field " + name);
        }
        code.visitVarInsn(ALOAD, 0);
        code.visitFieldInsn(GETFIELD, owner, name, type);
    }

    private static void call(MethodVisitor code, String site, String type) {
        code.visitMethodInsn(INVOKESTATIC, Type.getInternalName(DataNodeSites.class), site, type, false);
    }

    /**
     * A sender is made once the client's token has been checked, and a {@code finally} closes it. It has opened the block's files
     * before the read is held, so nothing that happens to their names meanwhile can fail the read.
     */
    private final class AroundSender extends MethodVisitor {
        private boolean hasBegun;

        AroundSender(MethodVisitor code) {
            super(ASM9, code);
        }

        @Override
        public void visitMethodInsn(int opcode, String of, String name, String type, boolean isInterface) {
            if (hasBegun && name.equals("closeStream")) {
                call(mv, "readEnds", "()V");
                isMade = true;
            }
            boolean makesSender = of.equals(SENDER) && name.equals("<init>");
            if (makesSender) {
                pushField(mv, "datanode", "L" + NODE + ";");
                mv.visitVarInsn(ALOAD, 3);
                mv.visitVarInsn(LLOAD, 4);
                mv.visitVarInsn(LLOAD, 6);
                call(mv, "readComes", "(Ljava/lang/Object;Ljava/lang/String;JJ)V");
            }
            super.visitMethodInsn(opcode, of, name, type, isInterface);
            if (makesSender) {
                mv.visitInsn(DUP);
                call(mv, "readBegins", "(Ljava/lang/Object;)V");
                hasBegun = true;
            }
        }
    }

    /** A sender has found its replica, and is about to wait for the disk to give it the head of the checksums. */
    private static final class AtChecksums extends MethodVisitor {
        AtChecksums(MethodVisitor code) {
            super(ASM9, code);
        }

        @Override
        public void visitMethodInsn(int opcode, String of, String name, String type, boolean isInterface) {
            super.visitMethodInsn(opcode, of, name, type, isInterface);
            if (name.equals("getMetaDataInputStream")) {
                mv.visitVarInsn(ALOAD, 0);
                call(mv, "replicaFound", "(Ljava/lang/Object;)V");
            }
        }
    }

    /** Before each packet, a sender looks up how far it is to read ahead. */
    private final class AtReadAhead extends MethodVisitor {
        AtReadAhead(MethodVisitor code) {
            super(ASM9, code);
        }

        @Override
        public void visitFieldInsn(int opcode, String of, String name, String type) {
            super.visitFieldInsn(opcode, of, name, type);
            if (opcode == GETFIELD && name.equals("readaheadLength") && type.equals("J")) {
                pushField(mv, "offset", "J");
                call(mv, "sending", "(JJ)J");
                isMade = true;
            }
        }
    }

    /** The dataset returns a finished block under its last name. Asking it for that later would take its lock. */
    private final class AtFinish extends MethodVisitor {
        AtFinish(MethodVisitor code) {
            super(ASM9, code);
        }

        @Override
        public void visitInsn(int opcode) {
            if (opcode == ARETURN) {
                mv.visitInsn(DUP);
                call(mv, "finished", "(Ljava/lang/Object;)V");
                isMade = true;
            }
            super.visitInsn(opcode);
        }
    }

    /** The site's policy has picked a volume, from the list that is left once HDFS has excluded those that it finds slow. */
    private final class AtChoice extends MethodVisitor {
        AtChoice(MethodVisitor code) {
            super(ASM9, code);
        }

        @Override
        public void visitMethodInsn(int opcode, String of, String name, String type, boolean isInterface) {
            super.visitMethodInsn(opcode, of, name, type, isInterface);
            if (of.equals(POLICY) && name.equals("chooseVolume")) {
                pushField(mv, "blockChooser", "L" + POLICY + ";");
                mv.visitVarInsn(ALOAD, 1);
                mv.visitVarInsn(LLOAD, 2);
                mv.visitVarInsn(ALOAD, 4);
                call(
                        mv,
                        "volumeDrawn",
                        "(Ljava/lang/Object;Ljava/lang/Object;Ljava/util/List;JLjava/lang/String;)Ljava/lang/Object;");
                mv.visitTypeInsn(CHECKCAST, Type.getReturnType(type).getInternalName());
                isMade = true;
            }
        }
    }

    private final class AtClose extends MethodVisitor {
        AtClose(MethodVisitor code) {
            super(ASM9, code);
        }

        @Override
        public void visitCode() {
            super.visitCode();
            mv.visitVarInsn(ALOAD, 0);
            call(mv, "written", "(Ljava/lang/Object;)V");
            isMade = true;
        }
    }
}
