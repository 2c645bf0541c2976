<!-- Only a list of jars to fetch. -->
<project>
  <modelVersion>4.0.0</modelVersion>
  <groupId>hawser</groupId>
  <artifactId>stock-mirror-maker</artifactId>
  <version>0</version>
  <packaging>pom</packaging>

  <dependencies>
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>connect-mirror</artifactId>
      <version>4.4.0</version>
    </dependency>
  </dependencies>
</project>
