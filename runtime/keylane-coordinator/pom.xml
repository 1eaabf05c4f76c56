<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.keylane</groupId>
    <artifactId>keylane-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>keylane-coordinator</artifactId>
  <description>The coordinator: membership, placement, attempts and the checkpoint log.</description>

  <dependencies>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-node</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.ratis</groupId>
      <artifactId>ratis-server</artifactId>
      <version>${ratis.version}</version>
    </dependency>
    <dependency>
      <groupId>org.apache.ratis</groupId>
      <artifactId>ratis-metrics-default</artifactId>
      <version>${ratis.version}</version>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-protocol</artifactId>
      <type>test-jar</type>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-protocol</artifactId>
      <classifier>simulation</classifier>
      <scope>test</scope>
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
          <properties>
            <!-- Only classes marked CONCURRENT run in parallel: the Raft tests mostly wait for timeouts. -->
            <configurationParameters>
              junit.jupiter.execution.parallel.enabled=true
              junit.jupiter.execution.parallel.config.strategy=fixed
              junit.jupiter.execution.parallel.config.fixed.parallelism=4
              junit.jupiter.execution.parallel.config.fixed.max-pool-size=4
            </configurationParameters>
          </properties>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
