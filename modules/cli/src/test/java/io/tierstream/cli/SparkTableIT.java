package io.tierstream.cli;

class SparkTableIT extends IcebergTableContract {
    @Override
    TableReader.Engine getEngine() {
        return TableReader.Engine.SPARK;
    }
}
