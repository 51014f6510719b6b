# The columns of tables.sql that the checker follows.
tables:
  - table: shipments
    shape: v1
    key: {name: id, type: text}
    columns:
      - {name: address, type: text}
      - {name: status, type: text}
      - {name: recipient, type: text}
      - {name: weight_grams, type: integer}
      - {name: notes, type: text}
  - table: shipment_events
    shape: v1
    key: {name: id, type: text}
    columns:
      - {name: shipment_key, type: text}
