"""Prints the partition, offset and value of each record that a group member receives. Arguments: BOOTSTRAP_SERVERS TOPIC."""
import sys

from confluent_kafka import Consumer

consumer = Consumer(
    {"bootstrap.servers": sys.argv[1], "group.id": "python", "auto.offset.reset": "earliest", "log_level": 0}
)
consumer.subscribe([sys.argv[2]])
while True:
    for record in consumer.consume(1000, 0.1):
        if not record.error():
            print(record.partition(), record.offset(), record.value().decode())
    sys.stdout.flush()
