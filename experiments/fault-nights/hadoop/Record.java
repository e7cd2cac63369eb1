import java.io.File;
import java.util.concurrent.Callable;

/** What a client sent and got back: one JSON object a line, on standard output. */
final class Record {
    private Record() {}

    /** The rig makes this file when clients should begin nothing more. */
    static boolean isOver() {
        return new File(System.getProperty("over")).exists();
    }

    /** The call returns more fields, each after a comma. An AssertionError means a wrong answer. */
    static boolean call(String kind, String name, Callable<String> call) {
        long sent = System.currentTimeMillis();
        String result = "ok";
        String more;
        try {
            more = call.call();
        } catch (Exception | AssertionError e) {
            e.printStackTrace();
            result = e instanceof AssertionError ? "wrong" : "failed";
            more = text("why", e);
        }
        System.out.println("{\"sent\":" + sent + number("got", System.currentTimeMillis()) + text("kind", kind)
                + text("name", name) + text("result", result) + more + "}");
        return result.equals("ok");
    }

    static String text(String key, Object value) {
        return ",\"" + key + "\":\"" + String.valueOf(value).replaceAll("[^ -~]|[\"\\\\]", " ") + "\"";
    }

    static String number(String key, long value) {
        return ",\"" + key + "\":" + value;
    }

    static void require(boolean isRight, String otherwise) {
        if (!isRight) {
            throw new AssertionError(otherwise);
        }
    }
}
