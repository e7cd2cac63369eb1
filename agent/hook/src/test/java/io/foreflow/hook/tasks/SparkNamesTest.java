package io.foreflow.hook.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.hook.protocol.TaskHooks;
import java.io.File;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.spark.network.shuffle.ExecutorDiskUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SparkNamesTest {
    /** 31 is the hash's own multiplier. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 8, 10, 12, 15, 16, 24, 30, 31, 32, 62})
    void sparksServiceLooksForAnOutputInTheWantedDirectory(int directories) {
        SparkNames names = new SparkNames(directories, "ADLER32");
        double[] good = new double[directories];
        Arrays.fill(good, 1);
        for (long task = 0; task < 3000; task += 7) {
            for (int wanted = 0; wanted < directories; wanted++) {
                long id = names.mapId(17, task, wanted, good);

                assertThat(id % TaskHooks.TASK_IDS).isEqualTo(task);
                assertThat(lookUp("shuffle_17_" + id + "_0.data", directories)).isEqualTo(wanted);
            }
        }
    }

    @Test
    void anOutputThatMayStayKeepsItsTasksId() {
        SparkNames names = new SparkNames(3, "ADLER32");

        assertThat(LongStream.range(0, 100))
                .allMatch(task -> names.mapId(0, task, names.directoryOfData(0, task), new double[] {1, 1, 1}) == task);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 6, 12})
    void indexFilesAvoidASlowDirectory(int directories) {
        SparkNames names = new SparkNames(directories, "ADLER32");
        double[] chances = IntStream.range(0, directories)
                .mapToDouble(directory -> Math.min(1, directory))
                .toArray();

        assertThat(LongStream.range(0, 1000)
                        .map(task -> names.mapId(5, task, 1 + (int) task % (directories - 1), chances))
                        .filter(id -> lookUp("shuffle_5_" + id + "_0.index", directories) == 0))
                .hasSizeLessThan(1000 / directories / 4);
    }

    @Test
    void temporaryNamesAreNewAndGoWhereTheyAreWanted() {
        SparkNames names = new SparkNames(12, null);
        Set<UUID> ids = new HashSet<>();
        for (int file = 0; file < 1200; file++) {
            UUID id = names.tempId("temp_local_", UUID.randomUUID(), file % 12);

            assertThat(ids.add(id)).isTrue();
            assertThat(lookUp("temp_local_" + id, 12)).isEqualTo(file % 12);
        }
    }

    private static int lookUp(String name, int directories) {
        String[] paths = IntStream.range(0, directories).mapToObj(i -> "/" + i).toArray(String[]::new);
        File file = new File(ExecutorDiskUtils.getFilePath(paths, 64, name));
        return Integer.parseInt(file.getParentFile().getParentFile().getName());
    }
}
