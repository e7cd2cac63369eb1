<!-- HookedHive's settings. It gives the lab.* values as system properties. -->
<configuration>
  <property name="hive.execution.engine" value="tez"/>
  <property name="hive.tez.container.size" value="512"/>
  <property name="hive.tez.java.opts" value="-Xmx384m ${lab.opens}"/>
  <property name="hive.exec.scratchdir" value="${lab.home}/scratch"/>
  <property name="hive.exec.local.scratchdir" value="${lab.home}/local"/>
  <property name="hive.query.results.cache.directory" value="${lab.home}/results"/>
  <property name="hive.user.install.directory" value="${lab.home}"/>
  <property name="hive.metastore.warehouse.dir" value="${lab.home}/warehouse"/>
  <property name="hive.metastore.schema.verification" value="false"/>
  <property name="datanucleus.schema.autoCreateAll" value="true"/>
  <property name="javax.jdo.option.ConnectionURL" value="jdbc:derby:memory:hive;create=true"/>
  <property name="tez.ignore.lib.uris" value="true"/>
  <property name="tez.cluster.additional.classpath.prefix" value="${lab.jars}"/>
  <property name="tez.am.resource.memory.mb" value="512"/>
  <property name="tez.am.launch.cmd-opts" value="-Xmx384m ${lab.opens}"/>
  <property name="tez.am.tez-ui.webservice.enable" value="false"/>
  <property name="tez.task.launch.cmd-opts" value="-Xmx384m"/>
  <property name="tez.runtime.io.sort.mb" value="32"/>
  <!-- A map for each file. -->
  <property name="tez.grouping.min-size" value="1"/>
  <property name="tez.grouping.max-size" value="1"/>
</configuration>
