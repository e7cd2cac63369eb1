package io.foreflow.hook.tasks;

import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.ICONST_1;
import static org.objectweb.asm.Opcodes.ILOAD;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.LLOAD;
import static org.objectweb.asm.Opcodes.LSTORE;

import io.foreflow.hook.KnownVersions;
import io.foreflow.hook.Server;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.MethodVisitor;

/** Every place where the steering of tasks' files changes a framework's code. */
final class Patches {
    /** A later Spark may give a map's id another meaning, so each line is named. */
    private static final KnownVersions SPARK =
            new KnownVersions(Server.SPARK, "org.apache.spark/spark-core", "3.5, 4.0, 4.1, 4.2, 4.3");

    private Patches() {}

    /** In a standalone worker, just before an executor starts. */
    static final class ExecutorLaunch extends Patch {
        ExecutorLaunch() {
            super("org/apache/spark/deploy/worker/ExecutorRunner", SPARK, Launches.class);
        }

        @Override
        @Nullable
        MethodVisitor change(String method, String type, MethodVisitor code) {
            return new MethodVisitor(ASM9, code) {
                @Override
                public void visitMethodInsn(int opcode, String of, String name, String called, boolean isInterface) {
                    if (of.equals("java/lang/ProcessBuilder") && name.equals("start") && called.startsWith("()")) {
                        mv.visitInsn(DUP);
                        call(mv, "executor", "(Ljava/lang/ProcessBuilder;)V");
                    }
                    super.visitMethodInsn(opcode, of, name, called, isInterface);
                }
            };
        }
    }

    /**
     * In a NodeManager, as a container's command goes into its script. By then YARN's Java sandbox has checked the command,
     * and would have refused the hook's addition. A Docker image with its own entry point gets the command as it was.
     */
    static final class ContainerLaunch extends Patch {
        ContainerLaunch() {
            super(
                    "org/apache/hadoop/yarn/server/nodemanager/containermanager/launcher/ContainerLaunch$UnixShellScriptBuilder",
                    new KnownVersions(Server.HADOOP, "org.apache.hadoop/hadoop-yarn-server-nodemanager", "2.10, 3"),
                    Launches.class);
        }

        @Override
        @Nullable
        MethodVisitor change(String method, String type, MethodVisitor code) {
            if (!method.equals("command") || !type.equals("(Ljava/util/List;)V")) {
                return null;
            }
            return new MethodVisitor(ASM9, code) {
                @Override
                public void visitCode() {
                    super.visitCode();
                    mv.visitVarInsn(ALOAD, 1);
                    call(mv, "container", "(Ljava/util/List;)Ljava/util/List;");
                    mv.visitVarInsn(ASTORE, 1);
                }
            };
        }
    }

    /** In an executor, as a map task begins to write. The id is the third parameter in Spark 3.5 and 4 alike. */
    static final class MapOutputId extends Patch {
        MapOutputId() {
            super("org/apache/spark/shuffle/ShuffleWriteProcessor", SPARK, SparkFiles.class);
        }

        @Override
        @Nullable
        MethodVisitor change(String method, String type, MethodVisitor code) {
            if (!method.equals("write")
                    || !type.startsWith("(L")
                    || !type.startsWith(";Lorg/apache/spark/ShuffleDependency;J", type.indexOf(';'))) {
                return null;
            }
            return new MethodVisitor(ASM9, code) {
                @Override
                public void visitCode() {
                    super.visitCode();
                    mv.visitVarInsn(LLOAD, 3);
                    mv.visitVarInsn(ALOAD, 2);
                    call(mv, "mapId", "(J" + OBJECT + ")J");
                    mv.visitVarInsn(LSTORE, 3);
                }
            };
        }
    }

    /** In an executor, where a temporary file has been given a random name. */
    static final class TempBlockId extends Patch {
        TempBlockId() {
            super("org/apache/spark/storage/DiskBlockManager", SPARK, SparkFiles.class);
        }

        @Override
        @Nullable
        MethodVisitor change(String method, String type, MethodVisitor code) {
            boolean isShuffle = method.equals("createTempShuffleBlock");
            if (!isShuffle && !method.equals("createTempLocalBlock")) {
                return null;
            }
            return new MethodVisitor(ASM9, code) {
                @Override
                public void visitMethodInsn(int opcode, String of, String name, String called, boolean isInterface) {
                    super.visitMethodInsn(opcode, of, name, called, isInterface);
                    if (of.equals("java/util/UUID") && name.equals("randomUUID")) {
                        mv.visitInsn(isShuffle ? ICONST_1 : ICONST_0);
                        call(mv, "tempId", "(Ljava/util/UUID;Z)Ljava/util/UUID;");
                    }
                }
            };
        }
    }

    /** In an executor, where the writer of serialized records is about to name a spill. */
    static final class SortedSpill extends Patch {
        SortedSpill() {
            super("org/apache/spark/shuffle/sort/ShuffleExternalSorter", SPARK, SparkFiles.class);
        }

        @Override
        @Nullable
        MethodVisitor change(String method, String type, MethodVisitor code) {
            if (!method.equals("writeSortedFile") || !type.equals("(Z)V")) {
                return null;
            }
            return new MethodVisitor(ASM9, code) {
                @Override
                public void visitMethodInsn(int opcode, String of, String name, String called, boolean isInterface) {
                    if (name.equals("createTempShuffleBlock")) {
                        mv.visitVarInsn(ALOAD, 0);
                        mv.visitVarInsn(ILOAD, 1);
                        call(mv, "spills", "(" + OBJECT + "Z)V");
                    }
                    super.visitMethodInsn(opcode, of, name, called, isInterface);
                }
            };
        }
    }

    /** In an executor, where a map output's index or its checksums are opened for writing. */
    static final class IndexOpening extends Patch {
        IndexOpening() {
            super("org/apache/spark/shuffle/IndexShuffleBlockResolver", SPARK, SparkFiles.class);
        }

        @Override
        @Nullable
        MethodVisitor change(String method, String type, MethodVisitor code) {
            if (!method.equals("writeMetadataFile")) {
                return null;
            }
            return new MethodVisitor(ASM9, code) {
                @Override
                public void visitMethodInsn(int opcode, String of, String name, String called, boolean isInterface) {
                    if (of.equals("java/io/FileOutputStream")
                            && name.equals("<init>")
                            && called.equals("(Ljava/io/File;)V")) {
                        mv.visitInsn(DUP);
                        call(mv, "appendsTo", "(Ljava/io/File;)Z");
                        super.visitMethodInsn(opcode, of, name, "(Ljava/io/File;Z)V", isInterface);
                    } else {
                        super.visitMethodInsn(opcode, of, name, called, isInterface);
                    }
                }
            };
        }
    }

    /** In a task of MapReduce or Tez, where the allocator has drawn a directory and is about to try it. */
    static final class LocalDirectory extends Patch {
        private static final String PATH = "org/apache/hadoop/fs/Path";

        /** Beyond the method's own variables. */
        private static final int SPARE_SLOT = 200;

        LocalDirectory() {
            super(
                    "org/apache/hadoop/fs/LocalDirAllocator$AllocatorPerContext",
                    new KnownVersions(Server.HADOOP, "org.apache.hadoop/hadoop-common", "2.10, 3"),
                    HadoopFiles.class);
        }

        @Override
        @Nullable
        MethodVisitor change(String method, String type, MethodVisitor code) {
            if (!method.equals("getLocalPathForWrite") || !type.startsWith("(Ljava/lang/String;J")) {
                return null;
            }
            return new MethodVisitor(ASM9, code) {
                @Override
                public void visitMethodInsn(int opcode, String of, String name, String called, boolean isInterface) {
                    if (name.equals("createPath") && called.startsWith("(L" + PATH + ";Ljava/lang/String;Z)")) {
                        mv.visitVarInsn(ISTORE, SPARE_SLOT);
                        mv.visitVarInsn(ASTORE, SPARE_SLOT + 1);
                        mv.visitVarInsn(ALOAD, 0);
                        mv.visitVarInsn(ALOAD, SPARE_SLOT + 1);
                        mv.visitVarInsn(LLOAD, 2);
                        call(mv, "directory", "(" + OBJECT + OBJECT + "Ljava/lang/String;J)" + OBJECT);
                        mv.visitTypeInsn(CHECKCAST, PATH);
                        mv.visitVarInsn(ALOAD, SPARE_SLOT + 1);
                        mv.visitVarInsn(ILOAD, SPARE_SLOT);
                    }
                    super.visitMethodInsn(opcode, of, name, called, isInterface);
                }
            };
        }
    }
}
