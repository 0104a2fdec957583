#pragma once

#include "api/server.h"
#include "net/network.h"
#include "proto/api.pb.h"

namespace gangway::api {

// Returns a response that streams an image's memory from a holder, and from the next holder if that
// one fails. Throws Error::kConflict if no holder can give the first pages.
Task<Response> stream_image(net::Network& network, ImageSource source);

}  // namespace gangway::api
