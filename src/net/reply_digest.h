// What a caller and a server must agree on, so that a reply can leave out what the caller has.
#pragma once

#include <google/protobuf/message_lite.h>

#include <string>

namespace gangway::net {

std::string serialize_reply(const google::protobuf::MessageLite& reply);  // alike on every host
std::string digest_of_reply(const std::string& bytes);

}  // namespace gangway::net
