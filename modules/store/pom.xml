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

    <artifactId>tierstream-store</artifactId>
    <description>Containers, segments, deduplication, tiering, reads and throttling.</description>

    <dependencies>
        <dependency>
            <groupId>io.tierstream</groupId>
            <artifactId>tierstream-compression</artifactId>
        </dependency>
        <dependency>
            <groupId>com.fasterxml.jackson.core</groupId>
            <artifactId>jackson-core</artifactId>
        </dependency>
        <dependency>
            <groupId>io.tierstream</groupId>
            <artifactId>tierstream-protocol-server</artifactId>
        </dependency>
        <dependency>
            <groupId>io.tierstream</groupId>
            <artifactId>tierstream-chunk</artifactId>
        </dependency>
        <dependency>
            <groupId>io.tierstream</groupId>
            <artifactId>tierstream-kafka-batch</artifactId>
        </dependency>
        <dependency>
            <groupId>com.github.luben</groupId>
            <artifactId>zstd-jni</artifactId>
        </dependency>
        <dependency>
            <groupId>it.unimi.dsi</groupId>
            <artifactId>fastutil-core</artifactId>
        </dependency>
        <dependency>
            <groupId>io.tierstream</groupId>
            <artifactId>tierstream-testkit</artifactId>
            <scope>test</scope>
        </dependency>
    </dependencies>
</project>
