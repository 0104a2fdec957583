"""Records what clients send and are told while nodes fail, and judges PROMISE-LIST.md by it."""
