import java.io.*;import java.lang.instrument.*;import java.util.*;import java.util.concurrent.*;import javassist.*;import com.sun.jna.*;
/** Throw-away: holds a DataNode's reads, and loads each range in one run. */
public class Proto {
  public interface C extends Library { int open(String p,int f); int close(int d); int posix_fadvise(int d,long o,long l,int a); long pread(int d,byte[] b,long n,long o);}
  static C c; static final int LOAD=Integer.getInteger("dfs.proto.load",0), DROP=Integer.getInteger("dfs.proto.drop",0);
  static final Semaphore turn=new Semaphore(Integer.getInteger("dfs.proto.turns",1),true);
  static final ThreadLocal<Object[]> now=new ThreadLocal<>();
  public static void premain(String a,Instrumentation i){ c=Native.load("c",C.class);
    i.addTransformer(new ClassFileTransformer(){ public byte[] transform(ClassLoader l,String n,Class<?> k,java.security.ProtectionDomain d,byte[] b){
      if(!"org/apache/hadoop/hdfs/server/datanode/DataXceiver".equals(n))return null;
      try{CtClass x=ClassPool.getDefault().makeClass(new ByteArrayInputStream(b));CtMethod m=x.getDeclaredMethod("readBlock");
       m.insertBefore("Proto.before(datanode.data.getBlockLocalPathInfo($1).getBlockPath(),$1.getGenerationStamp(),$3,$4,$5);");m.insertAfter("Proto.after();",true);return x.toBytecode();}catch(Exception e){e.printStackTrace();return null;}}});}
  static void need(int d,long o,long e){for(o&=-4096;o<e;o+=512<<10)c.posix_fadvise(d,o,Math.min(512<<10,e-o),3);}
  public static void before(String p,long stamp,String client,long o,long n){
    now.set(new Object[]{p,client,o,n,System.currentTimeMillis()});
    if(LOAD==0)return;
    boolean big=n>2<<20; if(big)turn.acquireUninterruptibly();
    int m=c.open(p+"_"+stamp+".meta",0),d=c.open(p,0);c.posix_fadvise(d,0,0,1);
    need(m,0,1<<20);need(d,o,o+n);
    if(big){c.pread(d,new byte[1],1,Math.max(o,o+n-(2<<20)));turn.release();}
    c.close(m);c.close(d);}
  public static void after(){Object[] r=now.get();String p=(String)r[0];long o=(Long)r[2],n=(Long)r[3];
    System.out.println("READ "+r[4]+" "+(System.currentTimeMillis()-(Long)r[4])+" "+new File(p).getName()+" "+new File(p).length()+" "+o+" "+n+" "+r[1]);
    if(DROP>0&&n>=DROP<<20)CompletableFuture.delayedExecutor(200,TimeUnit.MILLISECONDS).execute(()->{int d=c.open(p,0);c.posix_fadvise(d,o,n,4);c.close(d);});}
}
