"""Variables, dimensions and CF times as the store holds them. Both connectors build on this."""
