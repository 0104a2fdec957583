#pragma once

#include "base/async.h"
#include "base/file.h"
#include "base/json.h"

namespace gangway::agent {

// Listens on a Unix socket that only root and `user` can open, for as long as the loop runs. Each
// connection brings one line of JSON, and gets one back. What `answer` throws is sent as "error".
void serve_driver(const Path& socket, uint32_t user, std::function<Task<Json>(Json)> answer);

}  // namespace gangway::agent
