package io.foreflow.lab.hadoop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.BytesWritable;
import org.apache.hadoop.io.SequenceFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ValidationTest {
    private static final SortRecords INPUT = new SortRecords(1, 100);

    private final Configuration configuration = new Configuration();

    @TempDir
    private File directory;

    @Test
    void passesOnlyTheWholeInputInOrder() throws IOException {
        assertThat(validate(output -> {})).isEmpty();
        assertThat(validate(output -> Collections.swap(output, 49, 50))).contains("part1", "out of order");
        assertThat(validate(output -> output.remove(7))).contains("99 records");
        assertThat(validate(output -> output.set(7, output.get(8)))).contains("differ");
        assertThat(validate(output -> output.get(7).getValue().getBytes()[80]++))
                .contains("differ");
    }

    private String validate(Consumer<List<Map.Entry<BytesWritable, BytesWritable>>> damage) throws IOException {
        List<Map.Entry<BytesWritable, BytesWritable>> output = new ArrayList<>();
        for (int number = 0; number < INPUT.count(); number++) {
            output.add(Map.entry(new BytesWritable(), new BytesWritable()));
            INPUT.fill(number, output.get(number).getKey(), output.get(number).getValue());
        }
        output.sort(Map.Entry.comparingByKey());
        damage.accept(output);
        List<Path> parts =
                List.of(write("part0", output.subList(0, 50)), write("part1", output.subList(50, output.size())));
        return Validation.problemWith(parts, INPUT, configuration);
    }

    private Path write(String name, List<Map.Entry<BytesWritable, BytesWritable>> records) throws IOException {
        Path part = new Path(directory.getPath(), name);
        try (SequenceFile.Writer writer = SequenceFile.createWriter(
                configuration,
                SequenceFile.Writer.file(part),
                SequenceFile.Writer.keyClass(BytesWritable.class),
                SequenceFile.Writer.valueClass(BytesWritable.class))) {
            for (Map.Entry<BytesWritable, BytesWritable> record : records) {
                writer.append(record.getKey(), record.getValue());
            }
        }
        return part;
    }
}
