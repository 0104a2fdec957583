#pragma once

#include "net/network.h"
#include "proto/api.pb.h"

namespace gangway::api {

// Has the guest's host read its console log.
Task<Console> read_console(net::Network& network, ConsoleSource source, ReadConsole request);

}  // namespace gangway::api
