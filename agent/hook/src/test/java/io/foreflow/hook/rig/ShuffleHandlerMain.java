package io.foreflow.hook.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.DataOutputBuffer;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.security.token.Token;
import org.apache.hadoop.yarn.api.records.ApplicationId;
import org.apache.hadoop.yarn.server.api.ApplicationInitializationContext;
import org.apache.hadoop.yarn.server.api.AuxiliaryLocalPathHandler;
import org.apache.hadoop.yarn.server.api.AuxiliaryService;

/** Hadoop's own ShuffleHandler, with one job. It takes a local directory and the job's secret, and prints its port. */
public final class ShuffleHandlerMain {
    private ShuffleHandlerMain() {}

    public static void main(String[] args) throws Exception {
        Configuration conf = new Configuration();
        conf.set("mapreduce.shuffle.port", "0");
        System.getProperties().stringPropertyNames().forEach(name -> conf.set(name, System.getProperty(name)));
        AuxiliaryService handler = Class.forName("org.apache.hadoop.mapred.ShuffleHandler")
                .asSubclass(AuxiliaryService.class)
                .getConstructor()
                .newInstance();
        // The interface has other methods in each release.
        handler.setAuxiliaryLocalPathHandler((AuxiliaryLocalPathHandler) Proxy.newProxyInstance(
                ShuffleHandlerMain.class.getClassLoader(),
                new Class<?>[] {AuxiliaryLocalPathHandler.class},
                (self, method, given) -> new Path(args[0], (String) given[0])));
        handler.init(conf);
        handler.start();
        DataOutputBuffer token = new DataOutputBuffer();
        new Token<>(new byte[0], args[1].getBytes(UTF_8), new Text(), new Text()).write(token);
        handler.initializeApplication(new ApplicationInitializationContext(
                "user",
                ApplicationId.newInstance(1_700_000_000_000L, 1),
                ByteBuffer.wrap(token.getData(), 0, token.getLength())));
        System.out.println(handler.getMetaData().getInt());
        System.in.read();
        System.exit(0);
    }
}
