<!-- Only a list of jars to fetch. They make one plugin of Kafka Connect. -->
<project>
  <modelVersion>4.0.0</modelVersion>
  <groupId>hawser</groupId>
  <artifactId>stock-debezium</artifactId>
  <version>0</version>
  <packaging>pom</packaging>

  <dependencies>
    <dependency>
      <groupId>io.debezium</groupId>
      <artifactId>debezium-connector-postgres</artifactId>
      <version>3.7.1.Final</version>
    </dependency>
  </dependencies>
</project>
