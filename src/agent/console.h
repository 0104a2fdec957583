#pragma once

#include "base/async.h"
#include "proto/rack.pb.h"

namespace gangway::agent {

// Reads a piece of a guest's console log. The guest chose those bytes, so make them printable
// before use.
Task<proto::ConsoleOutput> read_console(proto::ReadConsole request);

}  // namespace gangway::agent
