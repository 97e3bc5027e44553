tenure_tests(pod tenure_pod)
