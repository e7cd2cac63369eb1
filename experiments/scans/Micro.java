import java.io.*;import java.net.URI;import java.util.*;import java.util.concurrent.*;import org.apache.hadoop.conf.*;import org.apache.hadoop.fs.*;import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.server.namenode.NameNode;import org.apache.hadoop.hdfs.server.datanode.DataNode;
/** Throw-away: Micro NAME_DIR DATA_DIR times kinds of reads of a DataNode in this JVM, once for each line that it reads. */
public class Micro { static FileSystem fs; static String data; interface W{void go(FSDataInputStream in)throws Exception;}
 static void time(String name,boolean cold,int n,W w)throws Exception{
  if(cold)new ProcessBuilder("sh","-c","sync -f $0; find $0 -name 'blk_*' -exec dd if={} iflag=nocache count=0 status=none \\;",data).start().waitFor();
  var p=Executors.newFixedThreadPool(n);List<Callable<Object>> c=new ArrayList<>();for(int i=0;i<n;i++){Path f=new Path("/t"+i);c.add(()->{try(var in=fs.open(f)){w.go(in);}return 0;});}
  long t=System.nanoTime();for(var f:p.invokeAll(c))f.get();System.out.printf(" %s %.2f",name,(System.nanoTime()-t)/1e9);p.shutdown();}
 public static void main(String[] a)throws Exception{ data=a[1];org.apache.hadoop.metrics2.lib.DefaultMetricsSystem.setMiniClusterMode(true);
  var s=new Configuration();s.set("fs.defaultFS","hdfs://127.0.0.1:0");s.set("dfs.namenode.name.dir",a[0]);s.set("dfs.datanode.data.dir",data);s.set("dfs.datanode.plugins","io.foreflow.lab.spark.night.DataNodeReadAhead");s.set("dfs.block.scanner.volume.bytes.per.second","0");s.set("dfs.datanode.hostname","localhost");
  for(String k:new String[]{"namenode.http-","datanode.","datanode.http.","datanode.ipc."})s.set("dfs."+k+"address","127.0.0.1:0");
  NameNode.format(s);FileSystem.setDefaultUri(s,URI.create("hdfs://"+new NameNode(s).getHostAndPort()));DataNode.createDataNode(new String[0],s);fs=FileSystem.get(s);while(fs.getStatus().getCapacity()==0)Thread.sleep(20);
  for(int i=0;i<12;i++)try(var o=fs.create(new Path("/t"+i),(short)1)){for(int m=0;m<(i==0?256:128);m++)o.write(new byte[1<<20]);}
  System.out.println("up");var lines=new BufferedReader(new InputStreamReader(System.in));
  for(String l;(l=lines.readLine())!=null;System.out.println()){System.out.print(l);
   W all=in->{byte[] b=new byte[1<<20];while(in.read(b)>0);}; W points=in->{var r=new Random(1);for(int i=0;i<300;i++)in.readFully(r.nextInt(250<<20),new byte[65536]);};
   time("lone",true,1,all);time("cached",false,1,in->{for(int i=0;i<4;i++){in.seek(0);all.go(in);}});time("cachedPoints",false,1,in->{for(int i=0;i<10;i++)points.go(in);});time("coldPoints",true,1,points);
   time("slow",true,1,in->{for(int i=0;i<128;i++){in.readFully(new byte[1<<20]);Thread.sleep(20);}});
   time("hops",true,1,in->{for(int i=0;i<16;i++){in.seek(i*(16L<<20));in.readFully(new byte[1<<20]);}});
   time("twelve",true,12,all);}
  Runtime.getRuntime().halt(0);}}
