package io.foreflow.common.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;

class SequenceTableTest {
    @Property(seed = "1", tries = 200)
    void behavesAsASortedMap(@ForAll List<@LongRange(max = 200) Long> toggled) {
        SequenceTable table = new SequenceTable(2);
        TreeMap<Long, Long> model = new TreeMap<>();
        for (long sequence : toggled) {
            Long firstWord = model.remove(sequence);
            assertThat(table.remove(sequence)).isEqualTo(firstWord == null ? 0 : firstWord);
            if (firstWord == null) {
                table.add(sequence, sequence + 1);
                assertThat(table.get(sequence, 1)).isZero();
                table.set(sequence, 1, 7);
                model.put(sequence, sequence + 1);
            }
        }
        List<Long> visited = new ArrayList<>();
        table.forEach(visited::add);
        assertThat(visited).containsExactlyElementsOf(model.keySet());
        assertThat(table.size()).isEqualTo(model.size());
    }
}
