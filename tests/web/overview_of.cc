// Reads a pod's status as JSON, and prints what a server would tell the live page of it.

#include <google/protobuf/util/json_util.h>

#include <iostream>
#include <iterator>

#include "server/diagnosis/overview.h"

int main() {
  const std::string text(std::istreambuf_iterator<char>(std::cin), {});
  tenure::v1::StatusResponse status;
  if (!google::protobuf::util::JsonStringToMessage(text, &status).ok()) return 2;
  std::cout << tenure::overview_of(status);
}
