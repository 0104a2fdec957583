// Lets the coordinator tell a host's answers from those that its rack's leader has made up, changed
// or kept from an earlier question. With an empty list of domains, a leader could have a neighbour
// called safe. The key is that of questions.h. Any thread.
#pragma once

#include "proto/domains.pb.h"

namespace gangway::ledger {

// For a host, once the answer is complete and names it.
void sign_answer(const proto::AskLibvirt& question, const std::string& key,
                 proto::LibvirtAnswer& answer);
// False if `host` is null.
bool is_answer_of(const proto::HostRecord* host, const proto::AskLibvirt& question,
                  const proto::LibvirtAnswer& answer);

}  // namespace gangway::ledger
