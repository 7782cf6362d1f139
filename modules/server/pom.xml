<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
    <modelVersion>4.0.0</modelVersion>

    <parent>
        <groupId>io.tierstream</groupId>
        <artifactId>tierstream-parent</artifactId>
        <version>0.1.0-SNAPSHOT</version>
        <relativePath>../../pom.xml</relativePath>
    </parent>

    <artifactId>tierstream-server</artifactId>
    <description>Node assembly, configuration and the S3 adapter.</description>

    <dependencies>
        <dependency>
            <groupId>io.tierstream</groupId>
            <artifactId>tierstream-protocol</artifactId>
        </dependency>
        <dependency>
            <groupId>io.tierstream</groupId>
            <artifactId>tierstream-journal</artifactId>
        </dependency>
        <dependency>
            <groupId>io.tierstream</groupId>
            <artifactId>tierstream-store</artifactId>
        </dependency>
        <dependency>
            <groupId>io.tierstream</groupId>
            <artifactId>tierstream-controller</artifactId>
        </dependency>
        <dependency>
            <groupId>io.tierstream</groupId>
            <artifactId>tierstream-text</artifactId>
        </dependency>
        <dependency>
            <groupId>io.tierstream</groupId>
            <artifactId>tierstream-http</artifactId>
        </dependency>
        <dependency>
            <groupId>io.tierstream</groupId>
            <artifactId>tierstream-kafka</artifactId>
        </dependency>
        <dependency>
            <groupId>org.apache.kafka</groupId>
            <artifactId>kafka-clients</artifactId>
        </dependency>
        <dependency>
            <groupId>software.amazon.awssdk</groupId>
            <artifactId>s3</artifactId>
        </dependency>
        <dependency>
            <groupId>software.amazon.awssdk</groupId>
            <artifactId>netty-nio-client</artifactId>
        </dependency>
        <dependency>
            <groupId>io.tierstream</groupId>
            <artifactId>tierstream-testkit</artifactId>
            <scope>test</scope>
        </dependency>
        <dependency>
            <groupId>io.tierstream</groupId>
            <artifactId>tierstream-s3-emulator</artifactId>
            <scope>test</scope>
        </dependency>
        <dependency>
            <groupId>io.tierstream</groupId>
            <artifactId>tierstream-client</artifactId>
        </dependency>
        <dependency>
            <groupId>org.bouncycastle</groupId>
            <artifactId>bcpkix-jdk18on</artifactId>
        </dependency>
    </dependencies>
</project>
