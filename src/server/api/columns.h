#pragma once

#include <google/protobuf/repeated_field.h>

#include <algorithm>
#include <vector>

namespace tenure::server {

// Appends numbers, strong ids or enumerators to a repeated field.
template <typename Field, typename T>
void fill(google::protobuf::RepeatedField<Field>* column, const std::vector<T>& items) {
  column->Reserve(items.size());
  std::ranges::transform(items, column->AddNAlreadyReserved(items.size()), [](const T& item) {
    if constexpr (requires { item.value; }) {
      return static_cast<Field>(item.value);
    } else {
      return static_cast<Field>(item);
    }
  });
}

}  // namespace tenure::server
