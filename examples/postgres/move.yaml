# Moves the whole database to site b, and changes no table.
name: move
target_site: b
