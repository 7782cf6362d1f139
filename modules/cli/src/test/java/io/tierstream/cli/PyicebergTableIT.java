package io.tierstream.cli;

class PyicebergTableIT extends IcebergTableContract {
    @Override
    TableReader.Engine getEngine() {
        return TableReader.Engine.PYICEBERG;
    }
}
