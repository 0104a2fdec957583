// What the hosts' and the coordinator's parts of `gangway doctor` have in common.
#pragma once

#include <optional>

#include "net/identity.h"
#include "proto/doctor.pb.h"

namespace gangway::net {

proto::Finding warning(std::string topic, std::string text, std::string remedy);
proto::Finding problem(std::string topic, std::string text, std::string remedy);

// Says so if this party's certificate is about to expire. Loop only.
std::optional<proto::Finding> check_certificate(Credentials& credentials);

}  // namespace gangway::net
