"""Uses a cluster through pyarrow.flight. Arguments: URI SECRET_FILE."""

import sys
from pathlib import Path
from unittest import TestCase

from pyarrow import ArrowException, flight

uri, secret_file = sys.argv[1:]
client = flight.connect(uri)
token = client.authenticate_basic_token("analyst", Path(secret_file).read_text().strip())
options = flight.FlightCallOptions(headers=[token])


def read_table(command):
    info = client.get_flight_info(flight.FlightDescriptor.for_command(command), options)
    return client.do_get(info.endpoints[0].ticket, options).read_all()


assert read_table("SELECT name FROM carriers WHERE carrier_id = 7").to_pylist() == [{"name": "Carrier 7"}]
assert read_table("SELECT * FROM shipment_events ORDER BY 1")["event_id"].to_pylist() == list(range(500_000))

schema = client.get_schema(flight.FlightDescriptor.for_command("SELECT * FROM carriers"), options).schema
assert schema.names == ["carrier_id", "name", "transport_mode"]

# The protobuf encoding of an Any that holds an empty CommandGetTables.
type_url = b"type.googleapis.com/arrow.flight.protocol.sql.CommandGetTables"
assert "carriers" in read_table(bytes([10, len(type_url)]) + type_url)["table_name"].to_pylist()

with TestCase().assertRaisesRegex(ArrowException, "line 1, column 15"):
    read_table("SELECT * FROM missing_table")
with TestCase().assertRaises(flight.FlightUnauthenticatedError):
    client.get_flight_info(flight.FlightDescriptor.for_command("SELECT 1"))
