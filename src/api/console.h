#pragma once

#include "net/network.h"
#include "proto/api.pb.h"

namespace gangway::api {

// Asks the guest's host for a piece of its console log.
Task<Console> read_console(net::Network& network, ConsoleSource source, ReadConsole request);

}  // namespace gangway::api
