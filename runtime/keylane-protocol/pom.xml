<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.keylane</groupId>
    <artifactId>keylane-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>keylane-protocol</artifactId>
  <description>Messages, formats and the runtime interfaces of the state machines.</description>

  <properties>
    <keylane.simulation-jar-phase>package</keylane.simulation-jar-phase>
  </properties>

  <dependencies>
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
      <version>1.5.7-17</version>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-api</artifactId>
    </dependency>
    <dependency>
      <!-- Has protobuf-java in a relocated package, so that a job can bring any version of its own. -->
      <groupId>org.apache.ratis</groupId>
      <artifactId>ratis-thirdparty-misc</artifactId>
      <version>${ratis-thirdparty.version}</version>
    </dependency>
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka-clients</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-test-support</artifactId>
    </dependency>
  </dependencies>
</project>
