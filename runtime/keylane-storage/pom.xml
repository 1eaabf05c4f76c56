<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.keylane</groupId>
    <artifactId>keylane-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>keylane-storage</artifactId>
  <description>The storage node: segment log, replicas, reads and repair.</description>

  <properties>
    <keylane.simulation-jar-phase>package</keylane.simulation-jar-phase>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-store</artifactId>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-node</artifactId>
    </dependency>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil-core</artifactId>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-protocol</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-store</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-protocol</artifactId>
      <classifier>simulation</classifier>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-store</artifactId>
      <classifier>simulation</classifier>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-test-support</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <systemPropertyVariables>
            <!-- The fault tests cause thousands of expected errors. -->
            <org.slf4j.simpleLogger.defaultLogLevel>off</org.slf4j.simpleLogger.defaultLogLevel>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
