package io.foreflow.controller.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.wire.StoredReducers;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoggedReducersTest {
    @ParameterizedTest
    @CsvSource({"1, 200000, 250000", "1000, 4000000, 6000000"})
    void fewerAreKeptIfEachTakesAnEntryOfItsOwn(int perEntry, long least, long most) {
        StoredReducers.Builder entry = StoredReducers.newBuilder();
        for (int i = 0; i < perEntry; i++) {
            entry.addShuffle(1).addPartition(i).addHost(0);
        }
        StoredReducers batch = entry.build();
        LoggedReducers reducers = new LoggedReducers(shuffle -> true);

        long kept = 0;
        for (; reducers.hasRoom(); kept += perEntry) {
            reducers.apply(batch);
        }

        assertThat(kept).isBetween(least, most);
    }
}
