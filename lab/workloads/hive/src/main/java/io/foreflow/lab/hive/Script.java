package io.foreflow.lab.hive;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.hive.conf.HiveConf;
import org.apache.hadoop.hive.ql.DriverFactory;
import org.apache.hadoop.hive.ql.IDriver;
import org.apache.hadoop.hive.ql.processors.SetProcessor;
import org.apache.hadoop.hive.ql.session.SessionState;

/** Runs a file of Hive's SQL in one Tez session, and writes its queries' rows to another. Hive's own shell is not needed. */
public final class Script {
    private static final String SET = "set ";

    private Script() {}

    /** Takes the script, in which a semicolon at a line's end closes each statement, and the file for the rows. */
    public static void main(String[] arguments) throws Exception {
        // Hive leaves threads running.
        Thread.currentThread().setUncaughtExceptionHandler((thread, failure) -> {
            failure.printStackTrace();
            System.exit(1);
        });
        HiveConf conf = new HiveConf();
        SessionState session = SessionState.start(conf);
        List<String> rows = new ArrayList<>();
        for (String statement : Files.readString(Path.of(arguments[0])).strip().split("(?m);$\\s*", 0)) {
            if (statement.startsWith(SET)) {
                new SetProcessor().run(statement.substring(SET.length()));
            } else {
                rows.addAll(run(conf, statement));
            }
        }
        Files.write(Path.of(arguments[1]), rows);
        session.close();
        System.exit(0);
    }

    private static List<String> run(HiveConf conf, String statement) throws Exception {
        try (IDriver driver = DriverFactory.newDriver(conf)) {
            driver.run(statement);
            List<String> rows = new ArrayList<>();
            for (List<String> batch = new ArrayList<>(); driver.getResults(batch); batch.clear()) {
                rows.addAll(batch);
            }
            return rows;
        }
    }
}
