name: move-usertable
table: usertable
from: v1
to: v2
target_site: b
operations:
  - rename_column: {from: field9, to: comment}
