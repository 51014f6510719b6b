table: usertable
shape: v1
key: {name: id, type: text}
columns:
  - {name: field0, type: text}
  - {name: field1, type: text}
  - {name: field2, type: text}
  - {name: field3, type: text}
  - {name: field4, type: text}
  - {name: field5, type: text}
  - {name: field6, type: text}
  - {name: field7, type: text}
  - {name: field8, type: text}
  - {name: field9, type: text}
