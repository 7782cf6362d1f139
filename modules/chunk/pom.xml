<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
    <modelVersion>4.0.0</modelVersion>

    <parent>
        <groupId>io.tierstream</groupId>
        <artifactId>tierstream-parent</artifactId>
        <version>0.2.0-SNAPSHOT</version>
        <relativePath>../../pom.xml</relativePath>
    </parent>

    <artifactId>tierstream-chunk</artifactId>
    <description>Parquet chunk and index page formats.</description>

    <properties>
        <maven.compiler.release>17</maven.compiler.release>
    </properties>

    <dependencies>
        <!-- Only ChunkWriter loads it, so the client, which runs on Java 17, does not inherit it. -->
        <dependency>
            <groupId>io.tierstream</groupId>
            <artifactId>tierstream-compression</artifactId>
            <optional>true</optional>
        </dependency>
        <!-- Only ChunkWriter loads it too, for declared columns. -->
        <dependency>
            <groupId>com.fasterxml.jackson.core</groupId>
            <artifactId>jackson-core</artifactId>
            <optional>true</optional>
        </dependency>
        <dependency>
            <groupId>io.tierstream</groupId>
            <artifactId>tierstream-protocol</artifactId>
        </dependency>
        <dependency>
            <groupId>org.apache.parquet</groupId>
            <artifactId>parquet-format-structures</artifactId>
        </dependency>
        <dependency>
            <groupId>com.github.luben</groupId>
            <artifactId>zstd-jni</artifactId>
        </dependency>
        <dependency>
            <groupId>it.unimi.dsi</groupId>
            <artifactId>fastutil-core</artifactId>
        </dependency>
        <!-- Likewise, to train templates. -->
        <dependency>
            <groupId>io.tierstream</groupId>
            <artifactId>tierstream-protocol-server</artifactId>
            <optional>true</optional>
        </dependency>
        <dependency>
            <groupId>org.duckdb</groupId>
            <artifactId>duckdb_jdbc</artifactId>
            <scope>test</scope>
        </dependency>
    </dependencies>
</project>
