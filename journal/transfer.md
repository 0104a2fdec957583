# One move that fills its hosts

