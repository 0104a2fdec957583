#pragma once

#include "guest/local_guest.h"
#include "proto/rack.pb.h"

namespace gangway::agent {

// This host's part of the samples from which the coordinator places guests.
Task<proto::SurveyReply> survey(std::vector<std::shared_ptr<guest::LocalGuest>> copies,
                                proto::Survey request);

}  // namespace gangway::agent
