#pragma once

#include "api/server.h"
#include "net/network.h"
#include "proto/api.pb.h"

namespace gangway::api {

// A response that streams an image's memory from its holders, turning to the next if one fails.
// Throws Error::kConflict if none can give the first pages.
Task<Response> stream_image(net::Network& network, ImageSource source);

}  // namespace gangway::api
