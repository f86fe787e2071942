# K30: documented limits of tokens

Status: open

Found by the developers. Triggers bypass table permissions, free pages show deleted rows, and a first flight can be
replayed once per node, with its key's buffers not erased. Whether each is a serious hole has not been decided.
`known/k30_token_limits` shows the first two.
