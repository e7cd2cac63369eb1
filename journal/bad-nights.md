# Bad nights

## Lone spills
