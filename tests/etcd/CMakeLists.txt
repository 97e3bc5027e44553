tenure_pytests(etcd)
